import type { NodeId, OutlineRow } from "../../api/types";
import type { CommandBase } from "../state/command-base";
import { isMovable, NEW_SECTION_LABEL, type OutlineEditor, type SeenRow } from "./editor";

export type OutlineCommand = {
  label: string;
  shortcut?: string;
  alternativeShortcut?: string;
  startsGroup?: boolean;
  /** Whether a held key repeats it. A command that selects another row must not. */
  isRepeatable?: boolean;
  /** Whether it needs no answer, and so passes the commands that are waiting for a stalled peer. */
  isQueued?: boolean;
  isEnabled?: (row: OutlineRow) => boolean;
  /** Present if the user then types a title, for the node that `run` returns. */
  guessTitle?: (editor: OutlineEditor, row: OutlineRow | undefined) => string;
} & (
  | {
      run: (
        editor: OutlineEditor,
        row: SeenRow,
        base: CommandBase,
        onQueued: (node: NodeId) => void,
      ) => NodeId | void | Promise<NodeId | void>;
    }
  /** Needs no row. `changeCount` is that of the page when the command was submitted. */
  | { runAlone: (editor: OutlineEditor, changeCount: number) => Promise<void> }
);

const LABELLED_TYPES = new Set(["table", "procedure", "figure", "example"]);

const isSection = (row: OutlineRow) => row.isSection;

export const INSERT_SECTION: OutlineCommand = {
  label: "New section",
  shortcut: "Ctrl+Enter",
  guessTitle: () => NEW_SECTION_LABEL,
  isEnabled: isSection,
  isQueued: true,
  run: (editor, row, base, onQueued) => editor.insertSection(row, base, false, onQueued),
};

export const RENAME: OutlineCommand = {
  label: "Rename",
  shortcut: "F2",
  isEnabled: (row) => row.isSection || LABELLED_TYPES.has(row.type),
  guessTitle: (editor, row) => (row ? editor.getLabel(row) : ""),
  isQueued: true,
  run: (editor, row) => editor.beginRename(row),
};

const DELETE: OutlineCommand = {
  label: "Delete",
  shortcut: "Delete",
  startsGroup: true,
  isEnabled: isMovable,
  run: (editor, row, base) => editor.deleteNode(row, base),
};

/** The one source of the outline's menu, its key bindings and its part of the help. */
export const OUTLINE_COMMANDS: OutlineCommand[] = [
  INSERT_SECTION,
  {
    label: "New subsection",
    shortcut: "Ctrl+Shift+Enter",
    guessTitle: () => NEW_SECTION_LABEL,
    isEnabled: isSection,
    isQueued: true,
    run: (editor, row, base, onQueued) => editor.insertSection(row, base, true, onQueued),
  },
  RENAME,
  {
    label: "Split the parent here",
    shortcut: "Alt+Enter",
    guessTitle: () => NEW_SECTION_LABEL,
    isEnabled: (row) => isMovable(row) && row.depth > 1,
    run: (editor, row, base) => editor.splitParent(row, base),
  },
  {
    label: "Move up",
    shortcut: "Alt+Shift+Up",
    isRepeatable: true,
    startsGroup: true,
    isEnabled: (row) => isMovable(row) && row.siblingIndex > 0,
    run: (editor, row, base) => editor.swapWithSibling(row, base, -1),
  },
  {
    label: "Move down",
    shortcut: "Alt+Shift+Down",
    isRepeatable: true,
    isEnabled: (row) => isMovable(row) && row.siblingIndex < row.siblingCount - 1,
    run: (editor, row, base) => editor.swapWithSibling(row, base, 1),
  },
  {
    label: "Indent",
    shortcut: "Alt+Shift+Right",
    isEnabled: (row) => isMovable(row) && row.siblingIndex > 0,
    run: (editor, row, base) => editor.indentNode(row, base),
  },
  {
    label: "Outdent",
    shortcut: "Alt+Shift+Left",
    isEnabled: (row) => isMovable(row) && row.depth > 1,
    run: (editor, row, base) => editor.outdentNode(row, base),
  },
  {
    label: "Move to…",
    shortcut: "Ctrl+M",
    isEnabled: isMovable,
    run: (editor, row, base) => editor.moveToPickedSection(row, base),
  },
  {
    label: "Copy link",
    shortcut: "Ctrl+C",
    startsGroup: true,
    run: ({ model }, row) => model.workspace.copyLink(row.id),
  },
  { label: "Print or export…", run: ({ model }, row) => model.workspace.openExportDialog(row.id) },
  { label: "Show history", run: ({ model }, row) => model.workspace.showHistory(row.id) },
  {
    label: "Undo",
    shortcut: "Ctrl+Z",
    startsGroup: true,
    isRepeatable: true,
    runAlone: (editor, changeCount) => editor.revertStep("undo", changeCount),
  },
  {
    label: "Redo",
    shortcut: "Ctrl+Y",
    alternativeShortcut: "Ctrl+Shift+Z",
    isRepeatable: true,
    runAlone: (editor, changeCount) => editor.revertStep("redo", changeCount),
  },
  DELETE,
];

/** What the user saw at the key, click or opening of the menu that began a command. */
export interface CommandStart {
  /** The node that the user pointed at; undefined for the selection. */
  node: NodeId | undefined;
  row: SeenRow | undefined;
  base: CommandBase;
  /** Whether `row` may still lack the result of an earlier command. */
  isTypedAhead: boolean;
}

export function beginCommand({ model }: OutlineEditor, node?: NodeId): CommandStart {
  const row = model.findRow(node ?? model.selectedId.value);
  const { bases, waitingCommandCount } = model.workspace;
  const findSibling = (distance: number) =>
    model.window.value.rows.find(
      ({ parent, siblingIndex }) =>
        parent === row?.parent && siblingIndex === row.siblingIndex + distance,
    )?.id;
  return {
    node,
    row: row && { ...row, previousSibling: findSibling(-1), nextSibling: findSibling(1) },
    base: bases.beginCommand(row?.id),
    isTypedAhead: waitingCommandCount.value > 0,
  };
}

/** Returns `row` with the position that it had at `start`, unless the user may have changed that. */
function restoreSeenPosition(row: OutlineRow, start: CommandStart): SeenRow {
  const isSeen =
    start.row?.id === row.id && !start.isTypedAhead && start.base.ownEdits.length === 0;
  if (!isSeen) return row;
  const { parent, previousSibling, nextSibling } = start.row!;
  return { ...row, parent, previousSibling, nextSibling };
}

/**
 * Runs `command` on `start.node`, or else on the row that is selected once earlier commands have
 * ended. If the user cannot foresee that row, it is the one that is shown as selected now.
 */
export function submitCommand(
  editor: OutlineEditor,
  command: OutlineCommand,
  start = beginCommand(editor),
): void {
  const { model, titleField } = editor;
  let { node } = start;
  const { isBlocked, workspace } = model;
  const { changeCount } = workspace.page!;
  const selected = model.findRow(node ?? model.selectedId.value);
  if (isBlocked || editor.pendingDeletionCount > 0) node ??= selected?.id;
  const naming = command.guessTitle && titleField.open(command.guessTitle(editor, selected));
  const countCommand = (difference: number) => {
    workspace.waitingCommandCount.value += difference;
    if (command === DELETE) editor.pendingDeletionCount += difference;
  };
  const runOnRow = async (knownRow?: OutlineRow) => {
    let namedNode: NodeId | void = undefined;
    try {
      if ("runAlone" in command) return await command.runAlone(editor, changeCount);
      const row = knownRow ?? (await model.requireRow(node));
      if (!row || command.isEnabled?.(row) === false) return;
      const isOtherRow = command === RENAME && row.id !== selected?.id;
      if (isOtherRow && !naming!.replaceOriginal(editor.getLabel(row))) return;
      namedNode = await command.run(editor, restoreSeenPosition(row, start), start.base, (id) =>
        naming?.setUnsavedNode(id),
      );
    } finally {
      naming?.setNode(namedNode ?? null);
      countCommand(-1);
    }
  };
  countCommand(1);
  const started = command.isQueued && selected && isBlocked ? runOnRow(selected) : undefined;
  const run = () => started ?? runOnRow();
  if (started || "runAlone" in command) model.runCommand(run);
  else model.runEditCommand(run);
}
