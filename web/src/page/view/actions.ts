/** Everything that the toolbar and the keyboard can do, in one table. */
import { keydownHandler } from "prosemirror-keymap";
import { NodeSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { PageHost } from "../../common/page-contract";
import * as blocks from "../commands/block-commands";
import type { Command } from "../commands/draft";
import { KEY_COMMANDS } from "../commands/key-commands";
import { insertHeading } from "../commands/section-commands";
import * as tables from "../commands/table-commands";
import * as texts from "../commands/text-commands";
import { findTable, getStoredId, OBJECT_CHARACTER } from "../model/page-model";
import type { Format } from "../model/vocabulary";
import type { PageSession } from "../sync/session";
import type { InputKind } from "./deferred-input";
import type { Editor } from "./editor";
import { applyKeyDefault, hasKeyDefault } from "./key-defaults";

export interface ActionContext {
  editor: Editor;
  host: PageHost;
  pictures: { choosePictures(): void };
  session: PageSession;
}

export interface Action {
  name: string;
  /** What the button shows, if not the name. */
  symbol?: string;
  key?: string;
  isReadOnly?: boolean;
  run(context: ActionContext): unknown;
  isEnabled?(context: ActionContext): boolean;
  isPressed?(context: ActionContext): boolean;
}

const createAction = (name: string, key: string | undefined, command: Command): Action => ({
  name,
  key,
  run: ({ editor }) => editor.runCommand(command),
});

const createFormatAction = (name: string, symbol: string, key: string, format: Format): Action => ({
  name,
  symbol,
  key,
  run: ({ editor }) => editor.toggleFormat(format),
  isPressed: ({ editor }) => editor.listActiveFormats().has(format),
});

const createBlockAction = (
  name: string,
  key: string | undefined,
  type: keyof typeof blocks.BLOCKS,
) => createAction(name, key, (draft) => blocks.insertBlock(draft, blocks.BLOCKS[type]));

const createHistoryAction = (name: string, symbol: string, key: string, stack: "undo" | "redo") => {
  const run: Action["run"] = ({ editor }) => editor.revertStep(stack);
  const isEnabled: Action["isEnabled"] = ({ editor }) => editor.history.hasStep(stack);
  return { name, symbol, key, run, isEnabled };
};

const createTableAction = (name: string, action: tables.TableAction): Action => ({
  ...createAction(name, undefined, (draft) => tables.runTableAction(draft, action)),
  isEnabled({ editor, session: { model } }) {
    const location = editor.caret && tables.findCell(model, editor.caret.node);
    return !!location && tables.canRunTableAction(model, location, action);
  },
});

async function insertReference({ editor, host }: ActionContext): Promise<void> {
  if (editor.caret?.field !== "text") return;
  const target = await host.pickNode("Insert a cross-reference");
  editor.view.focus();
  if (!target) return;
  const attributes = { "keel-object": "", "keel-target": target.id };
  const mark = { from: 0, to: 1, type: "xref", attributes };
  editor.runCommand((draft) => texts.insertText(draft, OBJECT_CHARACTER, [mark]));
}

export const ACTION_GROUPS: Action[][] = [
  [
    createHistoryAction("Undo", "↶", "Mod-z", "undo"),
    createHistoryAction("Redo", "↷", "Mod-y", "redo"),
  ],
  [
    createFormatAction("Bold", "B", "Mod-b", "bold"),
    createFormatAction("Italic", "I", "Mod-i", "italic"),
    createFormatAction("Subscript", "x₂", "Mod-,", "subscript"),
    createFormatAction("Superscript", "x²", "Mod-.", "superscript"),
  ],
  [
    createAction("Heading", undefined, insertHeading),
    createBlockAction("Steps", undefined, "steps"),
    createBlockAction("List", undefined, "list"),
    createBlockAction("Note", undefined, "note"),
    createBlockAction("Caution", undefined, "caution"),
    createBlockAction("Warning", undefined, "warning"),
    createBlockAction("Table", undefined, "table"),
    { name: "Picture", run: ({ pictures }) => pictures.choosePictures() },
    {
      name: "Reference",
      key: "Mod-Shift-l",
      run: (context) => void insertReference(context),
      isEnabled: ({ editor }) => editor.caret?.field === "text",
    },
  ],
  [
    {
      name: "History",
      isReadOnly: true,
      run: ({ editor, host }) => editor.caret && host.showHistory(getStoredId(editor.caret.node)),
    },
  ],
];

export const TABLE_ACTION_GROUPS: Record<string, Action[]> = {
  Row: [
    { ...createTableAction("Insert row above", "insertRowAbove"), symbol: "+ Above" },
    { ...createTableAction("Insert row below", "insertRowBelow"), symbol: "+ Below" },
    { ...createTableAction("Delete row", "deleteRow"), symbol: "Delete" },
  ],
  Column: [
    { ...createTableAction("Insert column left", "insertColumnLeft"), symbol: "+ Left" },
    { ...createTableAction("Insert column right", "insertColumnRight"), symbol: "+ Right" },
    { ...createTableAction("Move column left", "moveColumnLeft"), symbol: "←" },
    { ...createTableAction("Move column right", "moveColumnRight"), symbol: "→" },
    { ...createTableAction("Delete column", "deleteColumn"), symbol: "Delete" },
  ],
  Merge: [
    { ...createTableAction("Merge right", "mergeRight"), symbol: "Right" },
    { ...createTableAction("Merge down", "mergeDown"), symbol: "Down" },
    { ...createTableAction("Split cell", "splitCell"), symbol: "Split" },
  ],
  "": [
    createAction("Delete table", undefined, (draft) => {
      const table = findTable(draft.model, draft.node.id);
      const owner = table?.type === "tgroup" ? draft.getNode(table.parent!) : table;
      if (owner) blocks.deleteBlock(draft, owner);
    }),
  ],
};

/** Enter on a selected link or stub does what a click does. */
function activateSelectedNode(view: EditorView): boolean {
  const { selection } = view.state;
  const element = selection instanceof NodeSelection ? view.nodeDOM(selection.from) : null;
  if (!(element instanceof HTMLElement) || !element.dataset.action) return false;
  element.click();
  return true;
}

/** The keys that can go to another cell. */
const CELL_KEYS = new Set(["Enter", "Tab", "ArrowUp", "ArrowDown"]);

function getInputKind(event: KeyboardEvent): InputKind {
  if (event.key === "Backspace") return "backspace";
  if (event.key === "Delete") return "delete";
  return hasKeyDefault(event) ? "caret" : "command";
}

export function createKeyHandler(getContext: () => ActionContext, focusToolbar: () => void) {
  const bind = (command: Command) => () => getContext().editor.runCommand(command);
  const bindCaretKey = (command: Command) => () => getContext().editor.runCommand(command, "caret");
  const bindArrow = (side: "up" | "down", extendsSelection = false) =>
    bindCaretKey((draft) => {
      const { editor } = getContext();
      const isAtEdge = draft.getExtent().rectangle ?? editor.view.endOfTextblock(side);
      const target =
        isAtEdge && tables.findVerticalTarget(draft, editor.caret!, side === "up" ? -1 : 1);
      if (!target) return false;
      if (extendsSelection) editor.extendSelection(target);
      else draft.setCaret(target);
    });
  const bindEnter = (command: Command) => () =>
    activateSelectedNode(getContext().editor.view) || bind(command)() || true;
  const bindings: Record<string, () => boolean> = {
    ...Object.fromEntries(
      Object.entries(KEY_COMMANDS).map(([key, command]) => [key, bind(command)]),
    ),
    Enter: bindEnter(texts.splitBlock),
    "Shift-Enter": bindEnter(texts.insertLine),
    ArrowUp: bindArrow("up"),
    ArrowDown: bindArrow("down"),
    "Shift-ArrowUp": bindArrow("up", true),
    "Shift-ArrowDown": bindArrow("down", true),
    "Mod-a": bindCaretKey((draft) => {
      // Scrolling would move the window of a long list away from the selection's start.
      draft.keepsScrollPosition = true;
      getContext().editor.selectAll();
    }),
    "Mod-Shift-z": () => getContext().editor.revertStep("redo"),
    Escape: () => (focusToolbar(), true),
  };
  for (const prefix of ["", "Shift-", "Mod-", "Alt-"]) {
    bindings[`${prefix}Backspace`] = bind(texts.deleteBackward);
    if (prefix !== "Shift-") bindings[`${prefix}Delete`] = bind(texts.deleteForward);
  }
  for (const action of ACTION_GROUPS.flat()) {
    if (action.key) bindings[action.key] = () => (action.run(getContext()), true);
  }
  const runBinding = keydownHandler(bindings);
  return (view: EditorView, event: KeyboardEvent): boolean => {
    const { editor, session } = getContext();
    const runKey = () =>
      runBinding(view, event) || (hasKeyDefault(event) && applyKeyDefault(editor, event));
    const changesCell =
      CELL_KEYS.has(event.key) &&
      !!editor.caret &&
      !!tables.findCell(session.model, editor.caret.node);
    const isDeferred =
      (changesCell || hasKeyDefault(event)) &&
      editor.deferredInput.deferInput(runKey, getInputKind(event), changesCell);
    return isDeferred || runBinding(view, event);
  };
}
