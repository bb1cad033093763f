/** The characters that one step of the undo history has typed, for when the peer skips its undo. */
import { findCharacters, type Anchor, type NodeRange } from "../model/anchors";
import type { PageModel } from "../model/page-model";
import { sliceRuns, subtractRuns, type Run } from "../model/runs";
import type { Intent } from "./intents";
import { MAX_LIVE_MILLIS } from "./remote-keys";

export interface TypedText {
  runs: Run[];
  /** The position of the first splice, with the characters that were beside it. */
  start: Anchor;
  /** Whether the step has removed none but its own characters. */
  isInsertion: boolean;
  savedMillis: number;
}

/** Returns `typed` after the step's next `intent`, or null if the step does more than type. */
export function extendTypedText(
  typed: TypedText | null | undefined,
  intent: Intent,
): TypedText | null | undefined {
  if (typed === null || (typed && intent.kind === "mark")) return typed;
  if (intent.kind !== "splice") return null;
  const { anchor, removed, source, text } = intent;
  const { runs = [], start = structuredClone(anchor), isInsertion = true } = typed ?? {};
  return {
    runs: [...subtractRuns(runs, removed), { source, start: 0, length: text.length }],
    start,
    isInsertion: isInsertion && subtractRuns(removed, runs).length === 0,
    savedMillis: Date.now(),
  };
}

/** Returns whether removing `typed` is the same as backspacing one's own latest characters. */
export function isLiveInsertion({ isInsertion, savedMillis }: TypedText): boolean {
  return isInsertion && Date.now() - savedMillis <= MAX_LIVE_MILLIS;
}

/**
 * Returns the range of `typed` in `model`, unless it is divided, or its
 * removal would change a word that a colleague has typed beside it.
 */
export function findTypedRange(
  model: PageModel,
  { runs, start }: TypedText,
): NodeRange | undefined {
  const [range, ...otherRanges] = findCharacters(model, runs);
  if (!range || otherRanges.length > 0) return undefined;
  const { node, from, to } = range;
  const isBlank = (index: number) => !/\S/.test(node.text.charAt(index));
  const isSafeEdge = (outer: number, inner: number, opposite: number, earlier: Run[]) =>
    isBlank(outer) ||
    (isBlank(inner) && isBlank(opposite)) ||
    subtractRuns(sliceRuns(node.runs, outer, outer + 1), earlier).length === 0;
  return isSafeEdge(from - 1, from, to, start.left) && isSafeEdge(to, to - 1, from - 1, start.right)
    ? range
    : undefined;
}
