/** Turns the first intents of the queue into one edit against the peer's last known state. */
import { createRandomKey } from "../../api/client";
import type { EditReply, NewNode, NodeId, Operation } from "../../api/types";
import { resolveAnchor } from "../model/anchors";
import { findTextHost, type PageModel, type PageReply } from "../model/page-model";
import { findRanges } from "../model/runs";
import { getTextNode, mentionsAny, type Aliases, type Intent, type LocalNode } from "./intents";
import { findMarkRanges, locateSplice } from "./preview";

/** A request that is stored before it is sent, and repeated unchanged until it has an answer. */
export interface Batch {
  idempotencyKey: string;
  createdMillis: number;
  intentCount: number;
  path: string;
  /** Null if others' edits have left the intents nothing to do. */
  body: object | null;
  /** The local ids of the nodes that the edit creates, in the order of its reply. */
  createdIds: NodeId[];
}

const MAX_INTENT_COUNT = 5000;

/** `listEdits` returns the saved edits of an undo group, oldest first. */
export function createBatch(
  model: PageModel,
  intents: readonly Intent[],
  listEdits: (group: string) => string[],
): Batch {
  const first = intents[0]!;
  const batch = {
    idempotencyKey: createRandomKey(),
    createdMillis: Date.now(),
    intentCount: 1,
    path: "/edits",
  };
  if (first.kind === "table") {
    return { ...batch, path: `/tables/${first.table}/edits`, body: first.command, createdIds: [] };
  }
  const operations: Operation[] = [];
  const createdIds: NodeId[] = [];
  if (first.kind === "undo") {
    for (const edit of listEdits(first.undoneGroup)) operations.unshift({ op: "undo", edit });
  } else {
    const localIds = new Set(first.kind === "splice" ? [first.source] : []);
    batch.intentCount = 0;
    for (const intent of intents.slice(0, MAX_INTENT_COUNT)) {
      if (intent !== first && !canJoinBatch(model, intent, first, localIds)) break;
      const createdCount = createdIds.length;
      operations.push(...createOperations(model, intent, createdIds));
      for (const id of createdIds.slice(createdCount)) localIds.add(id);
      batch.intentCount++;
    }
  }
  return { ...batch, body: operations.length > 0 ? { operations } : null, createdIds };
}

export function createNodeAliases(batch: Batch, reply: EditReply): Aliases {
  return new Map(
    batch.createdIds.map((id, index) => [id, { id: reply.created[index]!, shift: 0 }]),
  );
}

/** Adds the identities that the peer gave to the text of `first`, the first intent of an edit. */
export function addTextAlias(aliases: Aliases, first: Intent, page: PageReply): void {
  if (first.kind !== "splice" || !page.editStart) return;
  const { source, start } = page.editStart;
  const forward = [{ source, start, length: first.text.length }];
  const isForward = page.nodes.some((node) => findRanges(node.runs, forward).length > 0);
  aliases.set(first.source, {
    id: source,
    shift: isForward ? start : 1 - start - first.text.length,
  });
}

/** Only the first operation of an edit may insert text, because only its identities are known. */
function canJoinBatch(model: PageModel, intent: Intent, first: Intent, localIds: Set<string>) {
  const textNode = getTextNode(intent);
  return (
    intent.group === first.group &&
    intent.kind !== "table" &&
    // The peer refuses a join if others have separated its nodes, and nothing else may be lost then.
    intent.kind !== "joinText" &&
    first.kind !== "joinText" &&
    !(intent.kind === "splice" && intent.text !== "") &&
    (textNode === undefined || findTextHost(model, textNode) !== undefined) &&
    !mentionsAny(intent, localIds)
  );
}

function createOperations(model: PageModel, intent: Intent, createdIds: NodeId[]): Operation[] {
  switch (intent.kind) {
    case "splice": {
      const { position, removed } = locateSplice(model, intent);
      if (removed.length === 0 && position && intent.text !== "") {
        const { offset } = position;
        removed.push({ node: model.nodes.get(position.node)!, from: offset, to: offset });
      }
      return removed.map(({ node, from, to }, index) => ({
        op: "text",
        node: node.id,
        offset: from,
        delete: to - from,
        insert: index === 0 ? intent.text : "",
        revision: node.revision,
      }));
    }
    case "splitText": {
      const position = resolveAnchor(model, intent.anchor)!;
      const { id, parent, type, state, revision } = model.nodes.get(position.node)!;
      createdIds.push(intent.id);
      if (state === "live")
        return [{ op: "splitText", node: id, offset: position.offset, revision }];
      // Only a live node can be split, but what is typed next still needs its node.
      return [{ op: "insert", parent: parent!, after: id, node: { type } }];
    }
    case "joinText":
      return [
        { op: "joinText", node: intent.node, target: resolveAnchor(model, intent.anchor)!.node },
      ];
    case "mark":
      return findMarkRanges(model, intent.runs).map(({ node, from, to }) => {
        const range = { node: node.id, from, to, type: intent.type, revision: node.revision };
        const { attributes } = intent;
        return attributes
          ? { op: "addMark", ...range, attributes }
          : { op: "removeMark", ...range };
      });
    case "insert": {
      const node = removeLocalIds(intent.content, createdIds);
      return [{ op: "insert", parent: intent.parent, after: intent.after, node }];
    }
    case "operation":
      return [intent.operation];
    case "table":
    case "undo":
      throw new Error(`An intent of kind ${intent.kind} is sent alone.`);
  }
}

function removeLocalIds({ id, children, ...content }: LocalNode, createdIds: NodeId[]): NewNode {
  createdIds.push(id);
  return { ...content, children: children.map((child) => removeLocalIds(child, createdIds)) };
}
