/** Bold, italic and the other inline formats. */
import type { Mark } from "../../api/types";
import type { Position } from "../model/anchors";
import type { PageNode } from "../model/page-model";
import type { FieldRange } from "../model/selection";
import { FORMATS, getFormat, type Format } from "../model/vocabulary";
import type { Draft } from "./draft";
import { requireLoadedSelection } from "./loaded-range";

/** Applying a key removes its value. */
const EXCLUDED_FORMATS: Partial<Record<Format, Format>> = {
  subscript: "superscript",
  superscript: "subscript",
};

/** Returns the formats of the first selected character, or of the one before a caret. */
export function listFormats(node: PageNode, from: Position, isCollapsed: boolean): Set<Format> {
  const index = isCollapsed ? Math.max(0, from.offset - 1) : from.offset;
  const marks = from.field === "text" ? node.marks : [];
  return new Set(
    marks.flatMap((mark) => (mark.from <= index && index < mark.to && getFormat(mark)) || []),
  );
}

/** Removes `format` if the whole selection has it, and otherwise applies it. */
export function toggleFormat(draft: Draft, format: Format): void {
  if (!requireLoadedSelection(draft)) return;
  const ranges = draft
    .getExtent()
    .ranges.filter(({ field, from, to }) => field === "text" && from < to);
  const isOn = !ranges.every((range) => isCovered(draft, range, format));
  const excluded = isOn && EXCLUDED_FORMATS[format];
  for (const range of ranges) {
    if (excluded) setFormat(draft, range, excluded, false);
    setFormat(draft, range, format, isOn);
  }
}

/** Returns the formats of the next typed text after `format` is toggled in `formats`. */
export function toggleChosenFormat(formats: ReadonlySet<Format>, format: Format): Set<Format> {
  const removed = formats.has(format) ? format : EXCLUDED_FORMATS[format];
  return new Set([...formats, format].filter((other) => other !== removed));
}

/** Gives `range`, which was just inserted, exactly `formats`. Other markup stays. */
export function setFormats(draft: Draft, range: FieldRange, formats: ReadonlySet<Format>): void {
  if (range.field !== "text" || range.from >= range.to) return;
  for (const format of Object.keys(FORMATS) as Format[]) {
    setFormat(draft, range, format, formats.has(format), true);
  }
}

function setFormat(
  draft: Draft,
  range: FieldRange,
  format: Format,
  isOn: boolean,
  isInsertion = false,
): void {
  const { node, from, to } = range;
  const marks = listMarks(draft, range, format);
  if (!isOn) {
    const overlapping = marks.filter((mark) => mark.from < to && from < mark.to);
    return removeFromRange(draft, range, overlapping);
  }
  if (isCovered(draft, range, format)) return;
  // One mark replaces those that touch the range; else typing would leave one for each key.
  const touching = marks.filter((mark) => mark.from <= to && from <= mark.to && isPlain(mark));
  const union = {
    ...range,
    from: Math.min(from, ...touching.map((mark) => mark.from)),
    to: Math.max(to, ...touching.map((mark) => mark.to)),
  };
  const mark = { ...(touching[0] ?? FORMATS[format]), from: union.from, to: union.to };
  if (isInsertion && touching.length < 2 && draft.markInsertion(node, [mark])) return;
  removeFromRange(draft, union, touching);
  draft.addMark(node, mark.from, mark.to, mark);
}

/**
 * Removes `removed` from `range`. The peer removes marks by type, and bold and italic share one, so
 * all marks of that type that are chained to the range are removed and the rest is added again.
 */
function removeFromRange(draft: Draft, range: FieldRange, removed: Mark[]): void {
  const { node } = range;
  for (const type of new Set(removed.map((mark) => mark.type))) {
    const marks = draft.getNode(node).marks.filter((mark) => mark.type === type);
    let { from, to } = range;
    const overlaps = (mark: Mark) => mark.from < to && from < mark.to;
    if (marks.filter(overlaps).every((mark) => removed.includes(mark))) {
      draft.removeMarks(node, from, to, type);
      continue;
    }
    for (const mark of [...marks, ...marks.toReversed()]) {
      if (overlaps(mark)) [from, to] = [Math.min(from, mark.from), Math.max(to, mark.to)];
    }
    draft.removeMarks(node, from, to, type);
    for (const mark of marks.filter(overlaps)) {
      if (!removed.includes(mark)) {
        draft.addMark(node, mark.from, mark.to, mark);
        continue;
      }
      if (mark.from < range.from) draft.addMark(node, mark.from, range.from, mark);
      if (range.to < mark.to) draft.addMark(node, range.to, mark.to, mark);
    }
  }
}

function listMarks(draft: Draft, { node }: FieldRange, format: Format): Mark[] {
  return draft.getNode(node).marks.filter((mark) => getFormat(mark) === format);
}

function isCovered(draft: Draft, range: FieldRange, format: Format): boolean {
  let end = range.from;
  for (const mark of listMarks(draft, range, format)) {
    if (mark.from <= end) end = Math.max(end, mark.to);
  }
  return end >= range.to;
}

/** Whether merging `mark` with a neighbour loses no attribute. */
function isPlain({ attributes }: Mark): boolean {
  return Object.keys(attributes).every((name) => name === "role");
}
