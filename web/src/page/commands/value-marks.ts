/** Keeps a number and its unit or sign together while the number is retyped. */
import type { Mark } from "../../api/types";
import { findMarkPresentation } from "../model/presentation";
import type { FieldRange } from "../model/selection";
import type { Draft } from "./draft";

const NUMBER_PART = /^[0-9.,]+$/;

/**
 * Calls `replace`, which replaces `range` by `text`. If that changes the edge of a marked number that
 * has generated words, such as the 40 of "40 kg", its marks are extended over the new digits.
 */
export function replaceWithinValue(
  draft: Draft,
  range: FieldRange,
  text: string,
  replace: () => void,
): void {
  const marks =
    NUMBER_PART.test(text) && range.field === "text" ? listValueMarks(draft, range) : [];
  replace();
  if (draft.refusal || marks.every(({ from, to }) => from < range.from && range.to < to)) return;
  const shift = text.length - (range.to - range.from);
  // All are added again, the outermost first, because that order decides how equal ranges nest.
  for (const { from, to, type } of marks) draft.removeMarks(range.node, from, to + shift, type);
  for (const mark of marks) draft.addMark(range.node, mark.from, mark.to + shift, mark);
}

/** Returns the mark of the number at `range` and the marks around it. At a boundary the left one wins. */
function listValueMarks(draft: Draft, range: FieldRange): Mark[] {
  const { text, marks } = draft.getNode(range.node);
  const value = marks.find(
    ({ from, to }) =>
      from <= range.from &&
      range.to <= to &&
      NUMBER_PART.test(text.slice(from, to)) &&
      !marks.some(
        (inner) => from <= inner.from && inner.to <= to && inner.to - inner.from < to - from,
      ),
  );
  const enclosing = marks.filter(({ from, to }) => value && from <= value.from && value.to <= to);
  const hasWords = (mark: Mark) => {
    const { before = "", after = "" } = findMarkPresentation(mark) ?? {};
    return before + after !== "";
  };
  return marks.some(
    (mark) =>
      enclosing.some(({ from, to }) => from <= mark.from && mark.to <= to) && hasWords(mark),
  )
    ? enclosing
    : [];
}
