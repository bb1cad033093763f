/** Keeps a value under the markup that gives it a unit, a sign, a condition or an id while it is retyped. */
import type { Mark, NodeId } from "../../api/types";
import type { Position } from "../model/anchors";
import { hasXmlId, type PageNode } from "../model/page-model";
import { findMarkPresentation } from "../model/presentation";
import { shiftMarks, type TextRange } from "../model/runs";
import type { FieldRange } from "../model/selection";
import { getFormat, hasMarkupOf } from "../model/vocabulary";
import type { Draft } from "./draft";

/** A value that the user is changing. Its marks outlive its last character here. */
export interface EditedValue {
  node: NodeId;
  /** The text of `node`, and the caret in it. */
  text: string;
  offset: number;
  /** The outermost first. They end before `offset` while a `NUMBER_TAIL` is incomplete. */
  marks: Mark[];
  /** All of the value before `offset` was typed in front of an existing value. */
  isPrefix: boolean;
  /** All of a phrase, or several of its words, were removed, so that a space does not end it. */
  isRewritten: boolean;
  /** The condition of an erased number or code applies to its replacement; that of words does not. */
  hasErasedDigit: boolean;
  /** Only a space and digits were typed after the value, which may be the start of other text. */
  isUnchanged?: boolean;
  /** The state before the prefix left the value, which is restored if the text typed since is deleted. */
  beforeExclusion?: EditedValue;
}

const NUMBER_PART = /^[-+−0-9.,/]+$/;
/** What follows the first digits of "2.5", "20–25", "1 500" or "1 1/2". */
const NUMBER_TAIL = /^([.,/–-]\d+|\s\d{3}|\s\d+\/\d+)$/;
const INCOMPLETE_NUMBER_TAIL = /^([.,/–-]|\s(\d{1,2}\/?)?)?$/;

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
    const start = retypePrefix(draft, beforeExclusion, range, "");
    draft.markInsertion(start.node, beforeExclusion.marks);
    draft.editedValue = beforeExclusion;
    return text === ""
      ? start
      : replaceWithinValue(draft, { ...range, to: range.from }, text, insertedMarks);
  }
  const previous = findEditedValue(draft, range);
  const edited = previous?.isUnchanged ? undefined : previous;
  if (edited?.isPrefix && isInsertion && text !== "" && !NUMBER_PART.test(text)) {
    // The prefix has turned out to start other text.
    const end = retypePrefix(draft, edited, range, text, insertedMarks);
    draft.editedValue = {
      ...edited,
      text: draft.getText(end),
      offset: end.offset,
      marks: [],
      beforeExclusion: edited,
    };
    return end;
  }
  const node = draft.getNode(range.node);
  const number = findPrecedingNumber(node, previous, range, text);
  const valueMarks = listValueMarks(node, edited, number, range, text);
  const hasErasedDigit =
    !!edited?.hasErasedDigit || /\d/.test(node.text.slice(range.from, range.to));
  const erasesWords = text === "" && !hasErasedDigit;
  const marks = listKeptMarks(valueMarks, insertedMarks, range, text).filter(
    (mark) => !erasesWords || hasXmlId(mark) || !hasCondition(mark) || !containsRange(range, mark),
  );
  const end = draft.replaceText(range, text);
  const shiftEnd = (mark: Mark) => ({
    ...mark,
    to: mark.to + text.length - (range.to - range.from),
  });
  const shifted = marks.map(shiftEnd);
  const isIncomplete = marks.length === 0 && number && INCOMPLETE_NUMBER_TAIL.test(number.tail);
  const removesWords = (mark: Mark) =>
    containsRange(range, mark) || /\s/.test(node.text.slice(range.from, range.to));
  draft.editedValue = {
    node: end.node,
    text: draft.getText(end),
    offset: end.offset,
    marks: isIncomplete
      ? number.marks.map((mark) => (mark.to > range.to ? shiftEnd(mark) : mark))
      : shifted,
    isUnchanged: isIncomplete && !edited && !/^\S/.test(number.tail),
    hasErasedDigit,
    isPrefix: edited?.isPrefix ?? (isInsertion && marks.at(-1)?.from === range.from),
    isRewritten: !marks.some(isQuantity) && (!!edited?.isRewritten || marks.some(removesWords)),
    beforeExclusion,
  };
  const isAtEdge =
    text !== "" && marks.some(({ from, to }) => range.from <= from || to <= range.to);
  const added = insertedMarks.filter((mark) => !isRedundantMark(mark, marks, text));
  draft.markInsertion(end.node, [...(isAtEdge ? shifted : []), ...shiftMarks(added, range.from)]);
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

/**
 * Replaces `range` by `text`, and inserts the typed prefix of `value` again, outside its marks.
 * Replacing the marks instead would make new elements of them, which a merge fragments.
 */
function retypePrefix(
  draft: Draft,
  value: EditedValue,
  range: FieldRange,
  text: string,
  marks: readonly Mark[] = [],
): Position {
  const { from } = value.marks.at(-1)!;
  const prefix = draft.getText(range).slice(from, range.from);
  return draft.replaceText(
    { ...range, from: range.from - prefix.length },
    prefix + text,
    shiftMarks(marks, prefix.length),
  );
}

/** A pasted value with other markup, such as another unit, takes over only the ids of `valueMarks`. */
function listKeptMarks(
  valueMarks: Mark[],
  insertedMarks: readonly Mark[],
  range: TextRange,
  text: string,
): Mark[] {
  if (valueMarks.some(isDeleted)) return [];
  const hasOtherMarkup = insertedMarks.some(
    (mark) =>
      valueMarks.some(({ type }) => type === mark.type) && !isRedundantMark(mark, valueMarks, text),
  );
  if (!hasOtherMarkup) return valueMarks;
  return valueMarks.slice(0, valueMarks.findLastIndex(hasXmlId) + 1).flatMap((mark) => {
    if (!hasCondition(mark) || !containsRange(range, mark)) return mark;
    const ids = Object.entries(mark.attributes).filter(([name]) => /^(xml:)?id$|^keel-/.test(name));
    return hasXmlId(mark) ? { ...mark, attributes: Object.fromEntries(ids) } : [];
  });
}

/** Whether `mark` covers all of `text`, and one of `valueMarks` has its type and its attributes. */
function isRedundantMark(mark: Mark, valueMarks: Mark[], text: string): boolean {
  return (
    mark.to - mark.from === text.length && valueMarks.some((other) => hasMarkupOf(other, mark))
  );
}

/** A value that ends with a digit at `end`, and the text from there through the new input. */
interface PrecedingNumber {
  marks: Mark[];
  end: number;
  tail: string;
}

/** A space continues a number that the user has just changed, or precedes a group such as 000. */
function findPrecedingNumber(
  node: PageNode,
  edited: EditedValue | undefined,
  range: TextRange,
  text: string,
): PrecedingNumber | undefined {
  const phrase = node.marks.findLast((mark) => isPhrase(mark) && mark.to === range.to);
  const marks = edited?.marks ?? listEnclosingMarks(node, phrase);
  const end = Math.min(...marks.map(({ to }) => to));
  if (end > range.from || !/\d/.test(node.text.charAt(end - 1))) return undefined;
  const tail = node.text.slice(end, range.from) + text;
  const value = { from: marks.at(-1)!.from, to: end };
  const mayBeGroup =
    endsWithDigitGroup(node, value) &&
    ((edited && !edited.isUnchanged) || /^\s(0\d*)?$/.test(tail));
  return /^\s/.test(tail) && !mayBeGroup ? undefined : { marks, end, tail };
}

/** Whether the last word of `value` has one to three digits, and is no exponent or index. */
function endsWithDigitGroup(node: PageNode, value: TextRange): boolean {
  return (
    /(^|[^\p{L}\d])\d{1,3}$/u.test(node.text.slice(value.from, value.to)) &&
    !listEnclosingMarks(node, { from: value.to - 1, to: value.to }).some((mark) =>
      ["superscript", "subscript"].includes(getFormat(mark) ?? ""),
    )
  );
}

/** Returns the mark of the value that `text` changes at `range`, and the marks around it. */
function listValueMarks(
  node: PageNode,
  edited: EditedValue | undefined,
  preceding: PrecedingNumber | undefined,
  range: TextRange,
  text: string,
): Mark[] {
  if (preceding && NUMBER_TAIL.test(preceding.tail))
    return preceding.marks.map((mark) => ({ ...mark, to: Math.max(mark.to, range.to) }));
  if (preceding && preceding.end < range.to) return [];
  const isNumeric =
    text === "" || NUMBER_PART.test(text) || (range.from < range.to && isNumber(text));
  const isInsertion = range.from === range.to;
  if (isInsertion && edited) {
    const continuesPhrase = edited.marks.some(isPhrase) && (edited.isRewritten || !/\s/.test(text));
    if (isNumeric || continuesPhrase) return edited.marks;
  }
  const around = listEnclosingMarks(node, range).filter((mark) => !isDeleted(mark));
  // At a boundary the left number wins.
  const number = listEnclosingMarks(
    node,
    around.find((mark) => isNumeric && isInnermostNumber(node, mark)),
  );
  const hasWords = node.marks.some(
    (mark) => number.some((outer) => containsRange(outer, mark)) && getGeneratedWords(mark) !== "",
  );
  if (hasWords || (number.some(hasXmlId) && /\d/.test(text))) return number;
  const takesText = ({ from, to }: Mark) =>
    !isInsertion ||
    (/^\d+$/.test(text) &&
      ((to === range.to && /[\dA-Za-z]/.test(node.text.charAt(to - 1))) ||
        (from === range.from && /\d/.test(node.text.charAt(from)))));
  return listEnclosingMarks(
    node,
    around.findLast((mark) => isPhrase(mark) && takesText(mark)),
  );
}

function listEnclosingMarks({ marks }: PageNode, range: TextRange | undefined): Mark[] {
  return marks.filter((mark) => range && containsRange(mark, range) && !isObject(mark));
}

function isObject({ attributes }: Mark): boolean {
  return "keel-object" in attributes;
}

/** S1000D's markup of a number, its tolerance and its unit. */
function isQuantity({ type }: Mark): boolean {
  return type.startsWith("quantity");
}

/** Whether `mark` can hold any words, and reuses them or makes them conditional. */
function isPhrase(mark: Mark): boolean {
  return (
    !isObject(mark) &&
    !isDeleted(mark) &&
    (hasXmlId(mark) || (hasCondition(mark) && !isQuantity(mark)))
  );
}

function isNumber(text: string): boolean {
  return NUMBER_PART.test(text.replace(/(?<=\d)\s(?=\d{3}|\d+\/)/g, ""));
}

function containsRange(outer: TextRange, inner: TextRange): boolean {
  return outer.from <= inner.from && inner.to <= outer.to;
}

function isInnermostNumber({ text, marks }: PageNode, mark: Mark): boolean {
  return (
    isNumber(text.slice(mark.from, mark.to).trimEnd()) &&
    !marks.some((inner) => containsRange(mark, inner) && !containsRange(inner, mark))
  );
}

/** The peer renders a condition as "[product: tug]". */
function hasCondition(mark: Mark): boolean {
  return /\[[^\]]+:/.test(getGeneratedWords(mark));
}

function isDeleted(mark: Mark): boolean {
  return (
    findMarkPresentation(mark)?.style === "deleted" || getGeneratedWords(mark).includes("[deleted")
  );
}

function getGeneratedWords(mark: Mark): string {
  const { before = "", after = "" } = findMarkPresentation(mark) ?? {};
  return before + after;
}
