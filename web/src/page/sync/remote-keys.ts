/** The characters that colleagues have just typed. A word that has one may be unfinished. */
import type { NodeId } from "../../api/types";
import { hasTextConflict, type PageModel, type PageNode } from "../model/page-model";
import { findRanges, sliceRuns, subtractRuns, type Run } from "../model/runs";

/** The peer's merge treats authors as live typists for the same time. */
export const MAX_LIVE_MILLIS = 10_000;

interface Arrival {
  runs: Run[];
  timeMillis: number;
  /** The nodes that the read changed, as they were before it. */
  previousNodes: PageNode[];
  precedesBreak?: boolean;
}

export class RemoteKeys {
  /** The characters that arrived with the latest read. */
  private latestRuns: Run[] = [];
  /** The changed nodes in which a conflict may have hidden some of `latestRuns` before that read. */
  private disputedIds = new Set<NodeId>();
  private arrivals: Arrival[] = [];

  /** Records the characters that `current` has and `previous` lacks, except those of `ownSource`. */
  recordRead(previous: PageModel, current: PageModel, ownSource: string | undefined): void {
    const listChangedNodes = (model: PageModel, other: PageModel) =>
      [...model.nodes.values()].filter(
        ({ id, revision }) => other.nodes.get(id)?.revision !== revision,
      );
    // A node is also new to the page after a change of the section or of a window.
    const wasInView = ({ id, parent }: PageNode) => {
      const holder = previous.nodes.get(parent ?? "");
      return previous.nodes.has(id) || (holder && !holder.window && !holder.isCollapsed);
    };
    const previousNodes = listChangedNodes(previous, current);
    const runs = subtractRuns(
      listChangedNodes(current, previous)
        .filter(wasInView)
        .flatMap(({ id, runs }) => runs.filter(({ source }) => ![id, ownSource].includes(source))),
      previousNodes.flatMap((node) => node.runs),
    );
    this.latestRuns = runs;
    this.disputedIds = new Set(
      previousNodes
        .filter((node) => hasTextConflict(node, 0, node.text.length))
        .map(({ id }) => id),
    );
    this.arrivals = this.listArrivals();
    if (runs.length > 0) this.arrivals.push({ runs, timeMillis: Date.now(), previousNodes });
    if (previous.nodes.size !== current.nodes.size) this.recordBreak();
  }

  /** Records that a split or join may have followed the recorded characters. */
  recordBreak(): void {
    for (const arrival of this.arrivals) arrival.precedesBreak = true;
  }

  /** Returns how many of the characters of `node` from `from` to `to` have just arrived. */
  countRecent(node: PageNode, from: number, to: number): number {
    const recentRuns = this.listArrivals().flatMap(({ runs }) => runs);
    const olderRuns = subtractRuns(sliceRuns(node.runs, from, to), recentRuns);
    return olderRuns.reduce((count, { length }) => count - length, to - from);
  }

  /**
   * Returns how many characters at the start of `node` a colleague has typed before older text, or 0
   * if the last of them arrived over `maxAgeMillis` ago.
   */
  countPrepended(node: PageNode, maxAgeMillis: number): number {
    let count = 0;
    let timeMillis = -Infinity;
    let original: PageNode | undefined;
    for (const arrival of this.listArrivals()) {
      const ranges = findRanges(node.runs, arrival.runs);
      const range = ranges.find(({ from, to }) => from === 0 || (from <= count && count < to));
      // The peer has no version that lacks these characters but has a later split or join.
      if (range && arrival.precedesBreak) return 0;
      // Nor has it one with their author's later keys elsewhere in the text.
      if (!range && ranges.length > 0) count = 0;
      if (range?.from === 0) original = arrival.previousNodes.find(({ id }) => id === node.id);
      if (range) [count, timeMillis] = [range.to, arrival.timeMillis];
    }
    // Nor has it one with the user's own later keys.
    const isOriginal = subtractRuns(sliceRuns(node.runs, count), original?.runs ?? []).length === 0;
    return isOriginal && count < node.text.length && Date.now() - timeMillis <= maxAgeMillis
      ? count
      : 0;
  }

  /** Returns whether a character of `node` arrived at most `maxAgeMillis` ago. */
  hasArrival(node: PageNode, maxAgeMillis: number): boolean {
    return this.listArrivals(maxAgeMillis).some(
      ({ runs }) => findRanges(node.runs, runs).length > 0,
    );
  }

  /** Returns whether the latest read has added a character to `node` from `from` to `to`. */
  hasLatest(node: PageNode, from: number, to?: number): boolean {
    return findRanges(sliceRuns(node.runs, from, to), this.latestRuns).length > 0;
  }

  /**
   * Returns `offset`, moved behind the keys with which the latest read continues a colleague's word.
   * Otherwise a caret that was set after an unfinished word would be inside the finished one.
   */
  skipContinuedWord(node: PageNode, offset: number): number {
    const isUnfinished = offset > 0 && this.countRecent(node, offset - 1, offset) > 0;
    return isUnfinished ? this.skipLatestWordPart(node, offset) : offset;
  }

  /** As `skipContinuedWord`, for the rest of a word, also the user's own, that a conflict hid. */
  skipRevealedWordPart(node: PageNode, offset: number): number {
    return this.disputedIds.has(node.id) ? this.skipLatestWordPart(node, offset) : offset;
  }

  /**
   * Returns `offset`, moved behind the word with which the latest read replaces `deletedKey`, if a
   * colleague had just typed that character. The new word continues their typing.
   */
  skipRetypedWord(node: PageNode, offset: number, deletedKey: readonly Run[]): number {
    const isRetyped =
      this.listArrivals().some(({ runs }) => findRanges(runs, deletedKey).length > 0) &&
      this.hasLatest(node, offset, offset + 1) &&
      /\S/.test(node.text.charAt(offset));
    return isRetyped ? this.skipLatestWordPart(node, offset + 1) : offset;
  }

  /** Returns `offset`, moved behind the keys with which the latest read extends the word before it. */
  skipLatestWordPart(node: PageNode, offset: number): number {
    const isWordPart = (index: number) => /\S/.test(node.text.charAt(index));
    if (!isWordPart(offset - 1)) return offset;
    let end = offset;
    while (isWordPart(end) && this.hasLatest(node, end, end + 1)) end++;
    return end;
  }

  private listArrivals(maxAgeMillis = MAX_LIVE_MILLIS) {
    return this.arrivals.filter(({ timeMillis }) => Date.now() - timeMillis <= maxAgeMillis);
  }
}
