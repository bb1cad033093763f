/** Keeps a value under the markup that gives it a unit, a sign or an id while it is retyped. */
import type { Mark, NodeId } from "../../api/types";
import type { Position } from "../model/anchors";
import { hasXmlId, type PageNode } from "../model/page-model";
import { findMarkPresentation } from "../model/presentation";
import type { TextRange } from "../model/runs";
import type { FieldRange } from "../model/selection";
import type { Draft } from "./draft";

/** A value that the user is changing. Its marks outlive its last character here. */
export interface EditedValue {
  node: NodeId;
  /** The text of `node`, and the caret in it. */
  text: string;
  offset: number;
  /** The outermost first. */
  marks: Mark[];
  /** All of the value before `offset` was typed in front of an existing value. */
  isPrefix: boolean;
  /** The state before `excludePrefix`, which is restored if the text typed since is deleted. */
  beforeExclusion?: EditedValue;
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
  if (range.field !== "text") return draft.replaceText(range, text);
  const isInsertion = range.from === range.to;
  const beforeExclusion = draft.editedValue?.beforeExclusion;
  if (beforeExclusion && !isInsertion && restoresValue(draft, range, beforeExclusion)) {
    const start = draft.replaceText(range, "");
    replaceMarks(draft, start.node, beforeExclusion.marks, beforeExclusion.marks);
    draft.editedValue = beforeExclusion;
    return text === ""
      ? start
      : replaceWithinValue(draft, { ...range, to: range.from }, text, insertedMarks);
  }
  const edited = findEditedValue(draft, range);
  if (edited?.isPrefix && isInsertion && text !== "" && !NUMBER_PART.test(text)) {
    excludePrefix(draft, edited);
    const end = draft.replaceText(range, text, insertedMarks);
    draft.editedValue = {
      ...edited,
      text: draft.getText(end),
      offset: end.offset,
      marks: [],
      beforeExclusion: edited,
    };
    return end;
  }
  const marks = listKeptMarks(listValueMarks(draft, range, text), insertedMarks, text);
  const end = draft.replaceText(range, text);
  const shift = text.length - (range.to - range.from);
  const shifted = marks.map((mark) => ({ ...mark, to: mark.to + shift }));
  draft.editedValue = {
    node: end.node,
    text: draft.getText(end),
    offset: end.offset,
    marks: shifted,
    isPrefix: edited?.isPrefix ?? (isInsertion && marks.at(-1)?.from === range.from),
    beforeExclusion,
  };
  if (text !== "" && marks.some(({ from, to }) => range.from <= from || to <= range.to)) {
    replaceMarks(draft, end.node, shifted, shifted);
  }
  for (const mark of insertedMarks) {
    if (isRedundantMark(mark, marks, text)) continue;
    draft.addMark(end.node, range.from + mark.from, range.from + mark.to, mark);
  }
  return end;
}

/** Whether deleting `range` gives the text and the caret of `value`. */
function restoresValue(draft: Draft, range: FieldRange, value: EditedValue): boolean {
  const text = draft.getText(range);
  return (
    value.node === range.node &&
    value.offset === range.from &&
    value.text === text.slice(0, range.from) + text.slice(range.to)
  );
}

/** Returns the value that the previous input changed, if `range` ends at that input's caret. */
function findEditedValue(draft: Draft, range: FieldRange): EditedValue | undefined {
  const edited = draft.editedValue;
  if (edited?.node !== range.node || edited.marks.length === 0) return undefined;
  return edited.text === draft.getText(range) && edited.offset === range.to ? edited : undefined;
}

/** Takes the typed prefix out of the value, as it has turned out to start other text. */
function excludePrefix(draft: Draft, { node, offset, marks }: EditedValue): void {
  const start = marks.at(-1)!.from;
  const clipped = marks.map((mark) => (mark.from === start ? { ...mark, from: offset } : mark));
  if (start < offset) replaceMarks(draft, node, marks, clipped);
}

/** `added` has the outermost mark first, because that order decides how equal ranges nest. */
function replaceMarks(draft: Draft, node: NodeId, removed: Mark[], added: Mark[]): void {
  for (const { from, to, type } of removed) draft.removeMarks(node, from, to, type);
  for (const mark of added) draft.addMark(node, mark.from, mark.to, mark);
}

/** A pasted value with other markup, such as another unit, takes over only the ids of `valueMarks`. */
function listKeptMarks(valueMarks: Mark[], insertedMarks: readonly Mark[], text: string): Mark[] {
  const hasOtherMarkup = insertedMarks.some(
    (mark) =>
      valueMarks.some(({ type }) => type === mark.type) && !isRedundantMark(mark, valueMarks, text),
  );
  return hasOtherMarkup ? valueMarks.slice(0, valueMarks.findLastIndex(hasXmlId) + 1) : valueMarks;
}

/** Whether `mark` covers all of `text`, and one of `valueMarks` has its type and its attributes. */
function isRedundantMark(mark: Mark, valueMarks: Mark[], text: string): boolean {
  return (
    mark.to - mark.from === text.length &&
    valueMarks.some(
      ({ type, attributes }) =>
        type === mark.type &&
        Object.entries(mark.attributes).every(([name, value]) => attributes[name] === value),
    )
  );
}

/** Returns the mark of the value that `text` changes at `range`, and the marks around it. */
function listValueMarks(draft: Draft, range: FieldRange, text: string): Mark[] {
  const node = draft.getNode(range.node);
  const edited = findEditedValue(draft, range);
  const isNumeric = text === "" || NUMBER_PART.test(text);
  const isInsertion = range.from === range.to;
  if (isInsertion && edited) {
    const isPhrase = edited.marks.some(hasXmlId) && !/\s/.test(text);
    if (isNumeric || isPhrase) return edited.marks;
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
