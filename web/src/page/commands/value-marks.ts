/** Keeps a value under the markup that gives it a unit, a sign or an id while it is retyped. */
import type { Mark } from "../../api/types";
import type { Position } from "../model/anchors";
import { hasXmlId, type PageNode } from "../model/page-model";
import { findMarkPresentation } from "../model/presentation";
import type { TextRange } from "../model/runs";
import type { FieldRange } from "../model/selection";
import type { Draft } from "./draft";

/** A value that the user is changing. Its marks outlive its last character here. */
export interface EditedValue {
  /** The text of its node, and the caret in it. */
  text: string;
  offset: number;
  /** The outermost first. */
  marks: Mark[];
}

const NUMBER_PART = /^[-+−0-9.,/]+$/;

/**
 * As `Draft.replaceText`. If that changes the edge of a value, such as the 40 of "40 kg" or a phrase
 * that is reused elsewhere, its marks are extended over the new text.
 */
export function replaceWithinValue(
  draft: Draft,
  range: FieldRange,
  text: string,
  insertedMarks: readonly Mark[] = [],
): Position {
  const marks = range.field === "text" ? listValueMarks(draft, range, text) : [];
  const otherMarks = insertedMarks.filter(({ type }) => marks.every((mark) => mark.type !== type));
  const end = draft.replaceText(range, text, otherMarks);
  const shift = text.length - (range.to - range.from);
  const shifted = marks.map((mark) => ({ ...mark, to: mark.to + shift }));
  draft.editedValue = { text: draft.getText(end), offset: end.offset, marks: shifted };
  if (text === "" || marks.every(({ from, to }) => from < range.from && range.to < to)) return end;
  // All are added again, the outermost first, because that order decides how equal ranges nest.
  for (const { from, to, type } of shifted) draft.removeMarks(range.node, from, to, type);
  for (const mark of shifted) draft.addMark(range.node, mark.from, mark.to, mark);
  return end;
}

/** Returns the mark of the value that `text` changes at `range`, and the marks around it. */
function listValueMarks(draft: Draft, range: FieldRange, text: string): Mark[] {
  const node = draft.getNode(range.node);
  const edited = draft.editedValue;
  const isNumeric = text === "" || NUMBER_PART.test(text);
  const isInsertion = range.from === range.to;
  if (isInsertion && edited?.text === node.text && edited.offset === range.from) {
    const isPhrase = edited.marks.some(hasXmlId) && !/\s/.test(text);
    if (edited.marks.length > 0 && (isNumeric || isPhrase)) return edited.marks;
  }
  const around = node.marks.filter(
    (mark) => containsRange(mark, range) && !("keel-object" in mark.attributes),
  );
  const listEnclosing = (inner?: Mark) =>
    around.filter((mark) => inner && containsRange(mark, inner));
  // At a boundary the left number wins.
  const number = listEnclosing(around.find((mark) => isNumeric && isInnermostNumber(node, mark)));
  const hasWords = node.marks.some(
    (mark) => number.some((outer) => containsRange(outer, mark)) && hasGeneratedWords(mark),
  );
  if (hasWords || (number.some(hasXmlId) && /\d/.test(text))) return number;
  return isInsertion ? [] : listEnclosing(around.findLast(hasXmlId));
}

function containsRange(outer: TextRange, inner: TextRange): boolean {
  return outer.from <= inner.from && inner.to <= outer.to;
}

function isInnermostNumber({ text, marks }: PageNode, mark: Mark): boolean {
  return (
    NUMBER_PART.test(text.slice(mark.from, mark.to)) &&
    !marks.some((inner) => containsRange(mark, inner) && !containsRange(inner, mark))
  );
}

function hasGeneratedWords(mark: Mark): boolean {
  const { before = "", after = "" } = findMarkPresentation(mark) ?? {};
  return before + after !== "";
}
