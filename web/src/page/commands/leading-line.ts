/**
 * The text that a run has typed before a word. Until its Enter, it forms one word with that one,
 * so two such lines conflict. See journal/own-version-split.md.
 */
import type { Mark, NodeId } from "../../api/types";
import { createTextAnchor, findCharacters } from "../model/anchors";
import type { PageModel, PageNode } from "../model/page-model";
import { findRanges, hasSameCharacters, shiftMarks, sliceRuns, type Run } from "../model/runs";
import { hasSameMarkup } from "../model/vocabulary";
import { isLocalId, type SeenText } from "../sync/intents";
import { sliceMarks } from "../sync/preview";

export interface LeadingLine {
  node: NodeId;
  /** The typed characters, including those that a conflict hides. */
  typed: Required<SeenText>;
  /** The text before the first key's offset. It is empty at the start of a paragraph. */
  head: SeenText;
  /** The text from that offset on. */
  tail: SeenText;
  /** The cursor of the latest key. */
  cursor: string;
  /** The number of text conflict sides that `node` had before the first key. */
  initialSideCount: number;
}

export function createLeadingLine(
  node: PageNode,
  { text, runs }: SeenText,
  cursor: string,
  offset = 0,
): LeadingLine {
  const head = { text: text.slice(0, offset), runs: sliceRuns(runs, 0, offset) };
  const tail = { text: text.slice(offset), runs: sliceRuns(runs, offset) };
  const typed = { text: "", runs: [], marks: [] };
  return { node: node.id, head, typed, tail, cursor, initialSideCount: countTextSides(node) };
}

function countTextSides({ conflicts = [] }: PageNode): number {
  return conflicts.filter(({ kind }) => kind === "concurrent_text").flatMap(({ values }) => values)
    .length;
}

/** Whether `offset` of `text` is between a space and a word. */
export function precedesWord(text: string, offset: number): boolean {
  return /^\s\S$/.test(text.slice(offset - 1, offset + 1));
}

/** Returns `line` without `removed`, or undefined if those are not its last characters. */
export function shortenLine(line: LeadingLine, removed: readonly Run[]): LeadingLine | undefined {
  const { text, runs, marks } = line.typed;
  const end = removed.reduce((offset, { length }) => offset - length, text.length);
  if (end < 0 || !hasSameCharacters(sliceRuns(runs, end), removed)) return undefined;
  const typed = {
    text: text.slice(0, end),
    runs: sliceRuns(runs, 0, end),
    marks: sliceMarks(marks, 0, end),
  };
  return { ...line, typed };
}

/** Returns `line` with `inserted` and its marks appended, or undefined if `node` lacks it. */
export function extendLine(
  line: LeadingLine,
  node: PageNode,
  inserted: Run,
): LeadingLine | undefined {
  if (inserted.length === 0) return line;
  const [range] = findRanges(node.runs, [inserted]);
  if (!range) return undefined;
  const { from, to } = range;
  const { text, runs } = line.typed;
  const marks: Mark[] = structuredClone(line.typed.marks);
  for (const mark of shiftMarks(sliceMarks(node.marks, from, to), text.length)) {
    const previous = marks.find((other) => other.to === mark.from && hasSameMarkup(other, mark));
    if (previous) previous.to = mark.to;
    else marks.push(mark);
  }
  const typed = {
    text: text + node.text.slice(from, to),
    runs: [...runs, ...sliceRuns(node.runs, from, to)],
    marks,
  };
  return { ...line, typed };
}

/**
 * Returns the content of `line` if a colleague is typing at the start of `node` too, but has not
 * changed the line itself.
 */
export function findContestedContent(
  line: LeadingLine,
  node: PageNode,
  hasLiveTypist: boolean,
): { text: string; marks: Mark[] } | undefined {
  const { text, runs, marks } = line.typed;
  // The page previews an unsaved key behind the shown side, which may be the colleague's.
  const savedRuns = runs.filter(({ source }) => !isLocalId(source));
  const [shown = { from: 0, to: 0 }, other] = findRanges(node.runs, savedRuns);
  const shownLength = shown.to - shown.from;
  const shownRuns = sliceRuns(node.runs, shown.from, shown.to);
  const sideCount = countTextSides(node);
  const hasConflict = sideCount > 0;
  const isUnchanged =
    !other &&
    hasSameCharacters(shownRuns, hasConflict ? sliceRuns(runs, 0, shownLength) : savedRuns);
  // The removal cannot end an older conflict, and would conflict with colleagues' later keys.
  // A colleague who types before the shown line may have seen it, so their version would keep it.
  const isContested =
    sideCount > line.initialSideCount ||
    ((hasConflict || hasLiveTypist) && shown.from === 0 && !isAloneAtStart(line, node));
  // After a join, the line belongs behind the text that precedes it.
  if (node.joined?.includes(line.node) || line.head.text !== "") return undefined;
  if (text === "" || !isUnchanged || !isContested) return undefined;
  const isShown = node.text.startsWith(text, shown.from);
  return {
    text,
    marks: isShown ? sliceMarks(node.marks, shown.from, shown.from + text.length) : marks,
  };
}

/**
 * Returns the node that starts with the tail of `line`, if a colleague has split the paragraph
 * there and a conflict hides all saved characters of `line`.
 */
export function findSplitOffTail(line: LeadingLine, model: PageModel): PageNode | undefined {
  const savedRuns = line.typed.runs.filter(({ source }) => !isLocalId(source));
  if (line.head.text === "" || savedRuns.length === 0) return undefined;
  const hasConflict = model.nodes
    .get(line.node)
    ?.conflicts?.some(({ kind }) => kind === "concurrent_text");
  if (!hasConflict || findCharacters(model, savedRuns).length > 0) return undefined;
  const [start] = findCharacters(model, sliceRuns(line.tail.runs, 0, 1));
  if (!start || start.node.id === line.node) return undefined;
  const precedingRuns = sliceRuns(start.node.runs, 0, start.from);
  return precedingRuns.every(({ source }) => isLocalId(source)) ? start.node : undefined;
}

/** Returns the own version of `line` in `node`, with an anchor at `offset` of its typed text. */
export function describeLineVersion(
  { head, typed, tail }: LeadingLine,
  node: PageNode,
  offset: number,
) {
  const runs = sliceRuns([...head.runs, ...typed.runs, ...tail.runs], 0);
  const seen = { text: head.text + typed.text + tail.text, runs };
  return { anchor: createTextAnchor(node.id, runs, head.text.length + offset), seen };
}

/**
 * Returns the own version for the next key if all of `line` is unsaved, beside a colleague's text.
 * The peer may order the two differently, so the previewed text may never exist.
 */
export function findUnsavedLineVersion(line: LeadingLine, node: PageNode) {
  const { text, runs } = line.typed;
  return runs.length > 0 &&
    line.head.text === "" &&
    runs.every(({ source }) => isLocalId(source)) &&
    !isAloneAtStart(line, node)
    ? describeLineVersion(line, node, text.length)
    : undefined;
}

function isAloneAtStart({ typed, tail }: LeadingLine, node: PageNode): boolean {
  return node.text.startsWith(typed.text + tail.text.charAt(0));
}
