/** What the browser does by itself for a caret or deletion key, repeated for a deferred one. */
import { isSameField, type Position } from "../model/anchors";
import type { Editor } from "./editor";
import { findAdjacentLinePosition, findLineBoundary, type LinePosition } from "./visual-lines";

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

/** Where the latest key without the focus went. The model's caret lacks its side of a line wrap. */
const latestTargets = new WeakMap<Editor, LinePosition>();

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

/** Without the focus, the browser's selection is not the editor's. */
function applyToModel(
  editor: Editor,
  alteration: "move" | "extend" | "delete",
  granularity: string,
  isForward: boolean,
): void {
  const [caret, range] = [editor.caret, editor.getRange()];
  if (!caret || !range) return;
  const latest = latestTargets.get(editor);
  const origin =
    latest && isSameField(latest, caret) && latest.offset === caret.offset ? latest : caret;
  const target = findTarget(editor, origin, granularity, isForward);
  latestTargets.set(editor, target);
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
  origin: LinePosition,
  granularity: string,
  isForward: boolean,
): LinePosition {
  const caret: Position = { node: origin.node, field: origin.field, offset: origin.offset };
  const { fields } = editor.index;
  const text = editor.getText(caret);
  const neighbor = fields[editor.index.indexOf(caret) + (isForward ? 1 : -1)];
  const edge = { ...caret, offset: isForward ? text.length : 0 };
  if (granularity === "lineboundary") return findLineBoundary(editor, origin, isForward);
  if (granularity === "line") return findAdjacentLinePosition(editor, origin, isForward);
  if (granularity === "documentboundary") {
    const { node, field, length } = fields.at(isForward ? -1 : 0)!;
    return { node, field, offset: isForward ? length : 0 };
  }
  if (caret.offset === edge.offset) {
    if (!neighbor) return edge;
    return { node: neighbor.node, field: neighbor.field, offset: isForward ? 0 : neighbor.length };
  }
  const isWordKey = granularity === "word";
  const segmenter = new Intl.Segmenter(undefined, { granularity: isWordKey ? "word" : "grapheme" });
  const segments = [...segmenter.segment(text)];
  const isPunctuation = (index: number) => /^\p{P}/u.test(segments[index]?.segment ?? "");
  // As in the browser, a run of punctuation counts as a word.
  const isSkipped = (index: number) =>
    segments[index]!.segment.trim() === "" ||
    (isPunctuation(index) && isPunctuation(index + (isForward ? 1 : -1)));
  const offsets = segments
    .filter((_, index) => !isWordKey || !isSkipped(index))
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
