/** What the browser does by itself for a caret or deletion key, repeated for a deferred one. */
import { clampOffset, isSameField, type Position } from "../model/anchors";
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
  if (!editor.view.hasFocus())
    return applyToModel(editor, isDeletion ? "delete" : alteration, granularity, isForward);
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

/** Without the focus, the browser's selection is not the editor's. A field then counts as one line. */
function applyToModel(
  editor: Editor,
  alteration: "move" | "extend" | "delete",
  granularity: string,
  isForward: boolean,
): void {
  const [caret, range] = [editor.caret, editor.getRange()];
  if (!caret || !range) return;
  const target = findTarget(editor, caret, granularity, isForward);
  if (alteration === "delete") {
    if (isSameField(target, caret))
      editor.typeText("", isForward ? [caret, target] : [target, caret]);
    return;
  }
  editor.runCommandOnShownText((draft) => {
    if (alteration === "extend") editor.extendSelection(target);
    else if (granularity === "character" && !draft.isCollapsed)
      draft.setCaret(range[isForward ? 1 : 0]);
    else draft.setCaret(target);
  });
}

function findTarget(
  editor: Editor,
  caret: Position,
  granularity: string,
  isForward: boolean,
): Position {
  const { fields } = editor.index;
  const text = editor.getText(caret);
  const neighbor = fields[editor.index.indexOf(caret) + (isForward ? 1 : -1)];
  const edge = { ...caret, offset: isForward ? text.length : 0 };
  if (granularity === "lineboundary") return edge;
  if (granularity === "documentboundary") {
    const { node, field, length } = fields.at(isForward ? -1 : 0)!;
    return { node, field, offset: isForward ? length : 0 };
  }
  if (granularity === "line" || caret.offset === edge.offset) {
    if (!neighbor) return edge;
    const { node, field, length } = neighbor;
    const offset = granularity === "line" ? caret.offset : isForward ? 0 : length;
    return { node, field, offset: clampOffset(editor.getText(neighbor), offset) };
  }
  const segments = new Intl.Segmenter(undefined, {
    granularity: granularity === "word" ? "word" : "grapheme",
  }).segment(text);
  const offsets = [...segments]
    .filter(({ isWordLike = true }) => isWordLike)
    .map(({ index, segment }) => (isForward ? index + segment.length : index));
  const offset = isForward
    ? offsets.find((each) => each > caret.offset)
    : offsets.findLast((each) => each < caret.offset);
  return { ...caret, offset: offset ?? edge.offset };
}

function getGranularity({ key, ctrlKey, altKey, metaKey }: KeyboardEvent): string {
  const { granularity } = MOVEMENTS[key]!;
  if (granularity === "character") {
    return metaKey ? "lineboundary" : ctrlKey || altKey ? "word" : granularity;
  }
  return (granularity === "line" ? metaKey : ctrlKey) ? "documentboundary" : granularity;
}
