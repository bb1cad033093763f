/** What the browser does by itself for a caret or deletion key, repeated for a deferred one. */
import type { Editor } from "./editor";

const MOVEMENTS: Record<string, { direction: string; granularity: string }> = {
  Backspace: { direction: "backward", granularity: "character" },
  Delete: { direction: "forward", granularity: "character" },
  ArrowLeft: { direction: "left", granularity: "character" },
  ArrowRight: { direction: "right", granularity: "character" },
  ArrowUp: { direction: "backward", granularity: "line" },
  ArrowDown: { direction: "forward", granularity: "line" },
  Home: { direction: "backward", granularity: "lineboundary" },
  End: { direction: "forward", granularity: "lineboundary" },
};

/** Shift+Delete is not among them: it cuts, and the clipboard is writable only during the event. */
export function hasKeyDefault({ key, shiftKey }: KeyboardEvent): boolean {
  return Object.hasOwn(MOVEMENTS, key) && !(key === "Delete" && shiftKey);
}

export function applyKeyDefault(editor: Editor, event: KeyboardEvent): void {
  const isDeletion = event.key === "Backspace" || event.key === "Delete";
  const alteration = isDeletion || event.shiftKey ? "extend" : "move";
  const selection = getSelection()!;
  const { direction } = MOVEMENTS[event.key]!;
  const granularity = getGranularity(event);
  const isForward = direction === "forward" || direction === "right";
  // Firefox's `modify` ignores the first case, and moves one character too far in the second.
  if (granularity === "documentboundary") {
    const root = editor.view.dom;
    selection[event.shiftKey ? "extend" : "collapse"](root, isForward ? root.childNodes.length : 0);
  } else if (alteration === "move" && granularity === "character" && !selection.isCollapsed) {
    selection[isForward ? "collapseToEnd" : "collapseToStart"]();
  } else {
    selection.modify(alteration, direction, granularity);
  }
  if (isDeletion) editor.deleteBrowserSelection();
  else editor.flushInput();
}

function getGranularity({ key, ctrlKey, altKey, metaKey }: KeyboardEvent): string {
  const { granularity } = MOVEMENTS[key]!;
  if (granularity === "character") {
    return metaKey ? "lineboundary" : ctrlKey || altKey ? "word" : granularity;
  }
  return (granularity === "line" ? metaKey : ctrlKey) ? "documentboundary" : granularity;
}
