import type { OutlineRow } from "../../api/types";
import { formatShortcut } from "../widgets/shortcut";
import { OUTLINE_COMMANDS, submitCommand } from "./commands";
import type { OutlineEditor } from "./editor";
import { ROW_HEIGHT, type OutlineModel } from "./model";

const countPageRows = (model: OutlineModel) => Math.floor(model.viewport.value.height / ROW_HEIGHT);

/** The keys of the ARIA tree pattern. */
const NAVIGATION_KEYS = new Map<string, (model: OutlineModel) => Promise<unknown>>([
  ["Down", (model) => model.moveSelection(1)],
  ["Up", (model) => model.moveSelection(-1)],
  ["PageDown", (model) => model.moveSelection(countPageRows(model))],
  ["PageUp", (model) => model.moveSelection(-countPageRows(model))],
  ["Home", (model) => model.selectIndex(0)],
  ["End", (model) => model.selectIndex(Infinity)],
  [
    "Right",
    bindToRow(async (model, row) => {
      if (row.childCount === 0) return;
      await (model.isExpanded(row) ? model.moveSelection(1) : model.setExpanded(row.id, true));
    }),
  ],
  [
    "Left",
    bindToRow(async (model, row) => {
      if (row.parent === null) return;
      const isOpen = model.isExpanded(row) && row.childCount > 0;
      if (isOpen) await model.setExpanded(row.id, false);
      else await model.selectNode(await model.findRowNode(row.parent));
    }),
  ],
  [" ", bindToRow((model, row) => model.openNode(row.id, false))],
  ["Enter", bindToRow((model, row) => model.openNode(row.id, true))],
]);

function bindToRow(action: (model: OutlineModel, row: OutlineRow) => unknown) {
  return async (model: OutlineModel) => {
    const row = await model.requireRow();
    if (row) await action(model, row);
  };
}

/** Returns whether the outline has a binding for the key. */
export function handleShortcut(editor: OutlineEditor, event: KeyboardEvent): boolean {
  const shortcut = formatShortcut(event);
  const navigate = NAVIGATION_KEYS.get(shortcut);
  const command = OUTLINE_COMMANDS.find((candidate) =>
    [candidate.shortcut, candidate.alternativeShortcut].includes(shortcut),
  );
  if (navigate) editor.model.runCommand(() => navigate(editor.model));
  else if (command && (command.isRepeatable || !event.repeat)) submitCommand(editor, command);
  return navigate !== undefined || command !== undefined;
}
