import { PANELS } from "./panel";
import { formatShortcut } from "./widgets/shortcut";
import type { Workspace } from "./state/workspace";

/** The areas that F6 visits: a selector of each, and of the element in it that takes focus. */
const AREAS = [
  [".top-bar", "#search-field"],
  ["#guide", "#guide button"],
  [".split-pane", "#outline-tree"],
  [".viewer-contents", ".viewer-contents [aria-current]"],
  ["#page-container", "#page-container"],
  ["#viewer-sheet", "#viewer-sheet"],
  ["#notices", "#notices button"],
  ["#review-panel", "#review-panel"],
  ["#comparison", "#comparison"],
] as const;

const UNDO_DIRECTIONS = new Map<string, "undo" | "redo">([
  ["Ctrl+Z", "undo"],
  ["Ctrl+Y", "redo"],
  ["Ctrl+Shift+Z", "redo"],
]);

function focusNextArea(workspace: Workspace, direction: 1 | -1): void {
  const areas = AREAS.filter(([, target]) => document.querySelector(target)?.checkVisibility());
  const index = areas.findIndex(([area]) => document.activeElement?.closest(area));
  const [, target] = areas.at((Math.max(index, 0) + direction) % areas.length)!;
  if (target === "#page-container") workspace.page?.focusEditor();
  else document.querySelector<HTMLElement>(target)!.focus();
}

/** Handles the keys that work in every area. */
export function handleGlobalKey(workspace: Workspace, event: KeyboardEvent): void {
  if (workspace.feedback.dialogs.value.length > 0) return;
  const shortcut = formatShortcut(event);
  const panel = PANELS.find((_, index) => shortcut === `Alt+${(index + 1) % 10}`);
  const isInReview = (event.target as Element).matches(
    "#review-panel, #review-panel :not(input, textarea)",
  );
  const direction = isInReview ? UNDO_DIRECTIONS.get(shortcut) : undefined;
  if (panel && !workspace.viewer.view.value) workspace.togglePanel(panel.name);
  else if (shortcut === "Ctrl+K") document.getElementById("search-field")!.focus();
  else if (shortcut === "Ctrl+/") workspace.feedback.openDialog({ kind: "help" });
  else if (shortcut === "F6") focusNextArea(workspace, 1);
  else if (shortcut === "Shift+F6") focusNextArea(workspace, -1);
  else if (direction) workspace.page?.revertStep(direction);
  else return;
  event.preventDefault();
  event.stopPropagation();
}
