/** Restates the intents that follow a split which the peer has moved behind a changed word. */
import { createTextAnchor } from "../model/anchors";
import { findTextHost, type PageModel } from "../model/page-model";
import { findRanges, sliceRuns, subtractRuns } from "../model/runs";
import type { Intent } from "./intents";

/**
 * Removes, in place, the rest of that word from each seen text of the new paragraph. The intents
 * then give what they would have given after the reply to `split`. Call it before `applyAliases`.
 */
export function removeRetainedText(
  model: PageModel,
  split: Extract<Intent, { kind: "splitText" }>,
  intents: readonly Intent[],
): void {
  const { node, offset } = split.anchor;
  const tailRuns = sliceRuns(split.seen?.runs ?? [], offset);
  const [retained] = findRanges(tailRuns, findTextHost(model, node)?.runs ?? []);
  if (retained?.from !== 0) return;
  const retainedRuns = sliceRuns(tailRuns, 0, retained.to);
  const partIds = new Set([split.id]);
  for (const intent of intents) {
    if (!("seen" in intent) || !intent.seen || !partIds.has(intent.anchor?.node ?? "")) continue;
    const { text, runs, marks } = intent.seen;
    const ranges = findRanges(runs, retainedRuns).toReversed();
    const mapOffset = (seenOffset: number) =>
      ranges.reduce(
        (mapped, { from, to }) => Math.min(mapped, Math.max(from, mapped - (to - from))),
        seenOffset,
      );
    intent.seen = {
      text: ranges.reduce((rest, { from, to }) => rest.slice(0, from) + rest.slice(to), text),
      runs: subtractRuns(runs, retainedRuns),
      marks: marks
        ?.map((mark) => ({ ...mark, from: mapOffset(mark.from), to: mapOffset(mark.to) }))
        .filter(({ from, to }) => from < to),
    };
    const anchor = intent.anchor!;
    intent.anchor = createTextAnchor(anchor.node, intent.seen.runs, mapOffset(anchor.offset));
    if (intent.kind === "splice") intent.removed = subtractRuns(intent.removed, retainedRuns);
    if (intent.kind === "splitText") partIds.add(intent.id);
    // A mark on the retained text goes by the identities of its characters.
    if (intent.kind === "mark" && findRanges(intent.runs, retainedRuns).length > 0) {
      intent.seen = undefined;
    }
  }
}
