/** Finds positions by the lines in which a text is laid out. That needs no focus. */
import { clampOffset, type Position } from "../model/anchors";
import type { Editor } from "./editor";

/** At a line wrap, it is at the start of the later line unless it `isLineEnd`. */
export interface LinePosition extends Position {
  isLineEnd?: boolean;
}

/** Returns the start or the end of the line of `position`. */
export function findLineBoundary(
  editor: Editor,
  position: LinePosition,
  isForward: boolean,
): LinePosition {
  const text = editor.getText(position);
  const origin = measureCaret(editor, position);
  const step = isForward ? 1 : -1;
  let { offset } = position;
  while (offset !== (isForward ? text.length : 0)) {
    if (/[\r\n]/.test(text[isForward ? offset : offset - 1]!)) break;
    const next = { ...position, offset: offset + step, isLineEnd: isForward };
    const { top, bottom } = measureCaret(editor, next);
    // An exponent or index overlaps the rest of its line by more than half.
    const minHeight = Math.min(bottom - top, origin.bottom - origin.top);
    if (Math.min(bottom, origin.bottom) - Math.max(top, origin.top) < minHeight / 2) break;
    offset += step;
  }
  const isLineEnd = isForward && (offset > position.offset || position.isLineEnd);
  return { ...position, offset: clampOffset(text, offset), isLineEnd };
}

/** Returns the position below or above `position`, or its line's boundary if there is none. */
export function findAdjacentLinePosition(
  editor: Editor,
  position: LinePosition,
  isForward: boolean,
): LinePosition {
  const step = isForward ? 1 : -1;
  const boundary = findLineBoundary(editor, position, isForward);
  const text = editor.getText(position);
  const lineBreak = isForward ? /^(\r\n?|\n)/.exec(text.slice(boundary.offset)) : null;
  const { node, field } = position;
  let first = {
    node,
    field,
    offset: boundary.offset + (isForward ? (lineBreak?.[0].length ?? 0) : -1),
  };
  if (boundary.offset === (isForward ? text.length : 0)) {
    const neighbor = editor.index.fields[editor.index.indexOf(position) + step];
    if (!neighbor) return boundary;
    first = { node: neighbor.node, field: neighbor.field, offset: isForward ? 0 : neighbor.length };
  }
  const last = findLineBoundary(editor, first, isForward);
  const { left } = measureCaret(editor, position);
  const distances = Array.from({ length: Math.abs(last.offset - first.offset) + 1 }, (_, index) =>
    Math.abs(measureCaret(editor, { ...first, offset: first.offset + index * step }).left - left),
  );
  const offset = first.offset + distances.indexOf(Math.min(...distances)) * step;
  return { ...first, offset: clampOffset(editor.getText(first), offset) };
}

function measureCaret(editor: Editor, position: LinePosition) {
  return editor.view.coordsAtPos(
    editor.index.toDocumentPosition(position) ?? 0,
    position.isLineEnd ? -1 : 1,
  );
}
