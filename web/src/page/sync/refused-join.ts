/** Restates the intents that follow a refused join, so that each changes the paragraph with its text. */
import type { NodeId } from "../../api/types";
import { createTextAnchor, type Anchor } from "../model/anchors";
import type { PageModel } from "../model/page-model";
import { findRanges, sliceRuns, type Run } from "../model/runs";
import { applyAliases, type Aliases, type Intent, type SeenText } from "./intents";
import { sliceMarks } from "./preview";

type Join = Extract<Intent, { kind: "joinText" }>;
type Splice = Extract<Intent, { kind: "splice" }>;
type TextChange = { anchor: Anchor; seen: SeenText };

/** Changes `intents` in place. A split at the junction is dropped, and its node goes to `aliases`. */
export function separateIntents(
  model: PageModel,
  join: Join,
  intents: Intent[],
  aliases: Aliases,
): void {
  const separator = new IntentSeparator(model, join, aliases);
  intents.push(...intents.splice(0).flatMap((intent) => separator.restateIntent(intent)));
  applyAliases(intents, aliases);
}

class IntentSeparator {
  /** The node in which the user saw the junction, unless they have split it there. */
  private host: NodeId | undefined;
  /** The characters of the second paragraph, with those that were typed into it. */
  private readonly tailRuns: Run[];
  /** Whether the latest splice deleted the start of the second paragraph, which the next retypes. */
  private followsTailDeletion = false;

  constructor(
    model: PageModel,
    private readonly join: Join,
    private readonly aliases: Aliases,
  ) {
    this.host = join.anchor.node;
    this.tailRuns = [...(join.runs ?? []), ...(model.nodes.get(join.node)?.runs ?? [])];
  }

  restateIntent(intent: Intent): Intent[] {
    const tail = this.join.node;
    if (this.host === undefined) return [intent];
    if (intent.kind === "insert") return [this.restatePosition(intent)];
    if (intent.kind === "operation" && intent.operation.op === "move") {
      return [{ ...intent, operation: this.restatePosition(intent.operation) }];
    }
    if (intent.kind === "joinText" && intent.anchor.node === this.host) {
      this.tailRuns.push(...(intent.runs ?? []));
      return [{ ...intent, anchor: { ...intent.anchor, node: tail } }];
    }
    if (intent.kind === "joinText" && intent.node === this.host) this.host = intent.anchor.node;
    if (!("seen" in intent) || !intent.seen || intent.anchor?.node !== this.host) return [intent];
    const change = { anchor: intent.anchor, seen: intent.seen };
    const { offset } = change.anchor;
    const starts = findRanges(change.seen.runs, this.tailRuns).map(({ from }) => from);
    const junction = Math.min(change.seen.text.length, ...starts);
    if (intent.kind === "splice") return this.restateSplice({ ...intent, ...change }, junction);
    if (intent.kind === "splitText" && offset === junction) {
      this.aliases.set(intent.id, { id: tail, shift: 0 });
      this.host = undefined;
      return [];
    }
    if (offset >= junction) return [{ ...intent, ...this.sliceTail(change, junction) }];
    if (intent.kind === "splitText") this.host = intent.id;
    // A mark that reaches into the second paragraph goes by the identities of its characters.
    if (intent.kind === "mark" && findRanges(intent.runs, this.tailRuns).length > 0) {
      return [{ ...intent, seen: undefined }];
    }
    return [{ ...intent, ...sliceChange(change, change.anchor.node, 0, junction) }];
  }

  /** The children of the joined node, and the position after it, belong to the second paragraph. */
  private restatePosition<Change extends { parent: NodeId; after?: NodeId | null }>(
    change: Change,
  ): Change {
    if (!this.join.isSibling) return change;
    if (change.parent === this.host) return { ...change, parent: this.join.node };
    return change.after === this.host ? { ...change, after: this.join.node } : change;
  }

  /** At the junction, an insertion goes to the paragraph with its word, as it does on the peer. */
  private restateSplice(splice: Splice & TextChange, junction: number): Intent[] {
    const { anchor, seen, removed, source, text } = splice;
    const head = { ...splice, ...sliceChange(splice, anchor.node, 0, junction) };
    const tail = { ...splice, ...this.sliceTail(splice, junction) };
    const startsTail =
      anchor.offset === junction &&
      (this.followsTailDeletion ||
        removed.length > 0 ||
        (junction < seen.text.length && !/\S/.test(seen.text.charAt(junction - 1))));
    this.followsTailDeletion = startsTail && text === "";
    if (anchor.offset > junction || startsTail) {
      this.tailRuns.push({ source, start: 0, length: text.length });
      return [tail];
    }
    head.removed = sliceRuns(removed, 0, junction - anchor.offset);
    tail.removed = sliceRuns(removed, junction - anchor.offset);
    const idempotencyKey = splice.idempotencyKey && `${splice.idempotencyKey}-tail`;
    const deletion = { text: "", source: `${source}-tail`, insertedMarks: undefined };
    const end = removed.reduce((sum, { length }) => sum + length, anchor.offset);
    if (end >= junction && /\s\S+$/.test(text) && /\S/.test(seen.text.charAt(end))) {
      // The last inserted word is the start of the tail's first word.
      this.tailRuns.push({ source, start: 0, length: text.length });
      return head.removed.length === 0 ? [tail] : [tail, { ...head, ...deletion, idempotencyKey }];
    }
    return tail.removed.length === 0 ? [head] : [head, { ...tail, ...deletion, idempotencyKey }];
  }

  /** The peer continues a cursor where its last key went, so the tail has a cursor of its own. */
  private sliceTail(change: TextChange & { cursor?: string }, junction: number) {
    const cursor = change.cursor && `${change.cursor}-tail`;
    return { ...sliceChange(change, this.join.node, junction, Infinity), cursor };
  }
}

/** Returns `change` against its seen text from `from` to `to`, as the text of `node`. */
function sliceChange(
  { anchor, seen }: TextChange,
  node: NodeId,
  from: number,
  to: number,
): TextChange {
  const runs = sliceRuns(seen.runs, from, to);
  const marks = seen.marks && sliceMarks(seen.marks, from, to);
  return {
    anchor: createTextAnchor(node, runs, Math.max(0, anchor.offset - from)),
    seen: { text: seen.text.slice(from, to), runs, marks },
  };
}
