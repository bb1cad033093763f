/** The words that colleagues' overdue edits changed between two deletion or caret keys. */
import { REACTION_MILLIS } from "../model/anchors";
import type { PageModel, PageNode } from "../model/page-model";
import { findRanges, sliceRuns, type Run } from "../model/runs";

export class UnseenChanges {
  private runs: Run[] = [];
  private readMillis = -Infinity;

  recordRead(previous: PageModel, current: PageModel): void {
    if (Date.now() - this.readMillis >= REACTION_MILLIS) this.runs = [];
    for (const node of current.nodes.values()) {
      const seenText = previous.nodes.get(node.id)?.text ?? node.text;
      if (seenText === node.text) continue;
      this.runs.push(...listChangedRuns(seenText, node));
      this.readMillis = Date.now();
    }
  }

  /** Whether the user had not seen a word from `from` to `to` of `node` at `inputMillis`. */
  hasChange(node: PageNode, from: number, to: number, inputMillis: number): boolean {
    return (
      inputMillis - this.readMillis < REACTION_MILLIS &&
      findRanges(sliceRuns(node.runs, from, to), this.runs).length > 0
    );
  }
}

/** Returns the words from the first to the last difference, with the space on both sides. */
function listChangedRuns(seenText: string, { text, runs }: PageNode): Run[] {
  const commonLength = Math.min(seenText.length, text.length);
  let [from, suffixLength] = [0, 0];
  while (from < commonLength && seenText[from] === text[from]) from++;
  while (
    from + suffixLength < commonLength &&
    seenText.at(-1 - suffixLength) === text.at(-1 - suffixLength)
  )
    suffixLength++;
  let to = text.length - suffixLength;
  while (/\S/.test(text.charAt(from - 1))) from--;
  while (/\S/.test(text.charAt(to))) to++;
  return sliceRuns(runs, Math.max(0, from - 1), to + 1);
}
