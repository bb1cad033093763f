/**
 * Character identities. The peer names each character by a source and a number that no edit or
 * restart changes, so a position that is stated in them needs no transformation in the browser.
 */

/** `length` characters with consecutive numbers. */
export interface Run {
  source: string;
  start: number;
  length: number;
}

export interface TextRange {
  from: number;
  to: number;
}

export function sliceRuns(runs: readonly Run[], from: number, to = Infinity): Run[] {
  const slice: Run[] = [];
  let offset = 0;
  for (const { source, start, length } of runs) {
    const first = Math.max(from - offset, 0);
    const end = Math.min(to - offset, length);
    if (first < end) slice.push({ source, start: start + first, length: end - first });
    offset += length;
  }
  return slice;
}

export function hasSameCharacters(first: readonly Run[], second: readonly Run[]): boolean {
  return formatRuns(first) === formatRuns(second);
}

/** The result does not depend on where consecutive characters are divided into runs. */
function formatRuns(runs: readonly Run[]): string {
  const isContinued = (run?: Run, next?: Run) =>
    run && run.source === next?.source && run.start + run.length === next.start;
  return runs
    .map((run, index) => {
      const start = isContinued(runs[index - 1], run) ? "" : `${run.source}:${run.start}:`;
      return start + (isContinued(run, runs[index + 1]) ? "" : `${run.start + run.length},`);
    })
    .join("");
}

/** Returns the ranges of `runs`, ascending and maximal, that hold characters of `expected`. */
export function findRanges(runs: readonly Run[], expected: readonly Run[]): TextRange[] {
  const ranges: TextRange[] = [];
  let offset = 0;
  for (const run of runs) {
    for (const other of expected) {
      if (other.source !== run.source) continue;
      const from = offset + Math.max(0, other.start - run.start);
      const to = offset + Math.min(run.length, other.start + other.length - run.start);
      if (from >= to) continue;
      const last = ranges.at(-1);
      if (last?.to === from) last.to = to;
      else ranges.push({ from, to });
    }
    offset += run.length;
  }
  return ranges;
}

/** Returns the characters of `runs` that are not in `removed`. */
export function subtractRuns(runs: readonly Run[], removed: readonly Run[]): Run[] {
  const removedNames = new Set(removed.map((run) => formatRuns([run])));
  return runs.flatMap((run) => {
    if (removedNames.has(formatRuns([run]))) return [];
    const rest: Run[] = [];
    let offset = 0;
    for (const { from, to } of findRanges([run], removed).sort((a, b) => a.from - b.from)) {
      rest.push(...sliceRuns([run], offset, from));
      offset = Math.max(offset, to);
    }
    return [...rest, ...sliceRuns([run], offset)];
  });
}

export function shiftMarks<Mark extends TextRange>(
  marks: readonly Mark[],
  distance: number,
): Mark[] {
  return marks.map((mark) => ({ ...mark, from: mark.from + distance, to: mark.to + distance }));
}
