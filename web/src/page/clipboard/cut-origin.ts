/**
 * A paste at the caret that its cut has left puts each part back where it was. A copy cannot do
 * that: it does not say at which depth a selection that starts or ends inside a block continues.
 */
import type { Mark, NodeId } from "../../api/types";
import type { Draft } from "../commands/draft";
import { isEmpty } from "../commands/joins";
import { replaceWithinValue } from "../commands/value-marks";
import { isSameField, type Position } from "../model/anchors";
import { getSiblingId, isInside, isOnPage } from "../model/page-model";
import type { PageModel, PageNode } from "../model/page-model";
import type { FieldRange } from "../model/selection";
import { sliceMarks } from "../sync/preview";
import { listMarkIds, omitMarkIds } from "./content";

export interface CutOrigin {
  caret: Position;
  /** Whether the cut has inserted the caret's line. */
  hasNewLine: boolean;
  /** The end of the selection. */
  end: Position;
  /** The deleted blocks, in the order of the page. */
  blocks: { node: NodeId; parent: NodeId; after: NodeId | null }[];
  /** The text that was cut from the nodes that stay. `remainder` is the field after the cut. */
  fragments: (Position & { text: string; marks: Mark[]; remainder: string })[];
}

/**
 * Describes the cut of `ranges` that has turned `before` into the model of `draft`. Returns
 * undefined if it has joined two lines, which a paste splits again.
 */
export function describeCutOrigin(
  draft: Draft,
  before: PageModel,
  ranges: readonly FieldRange[],
  deleted: readonly PageNode[],
): CutOrigin | undefined {
  const deletedIds = new Set(deleted.map(({ id }) => id));
  const kept = ranges.filter(({ node }) => !deletedIds.has(node));
  const isJoined = ({ node }: FieldRange) => isOnPage(before, node) && !isOnPage(draft.model, node);
  if (ranges.length < 2 || kept.some(isJoined)) return undefined;
  const fragments = kept
    .filter(({ from, to }) => from < to)
    .map(({ node, field, from, to }) => {
      const old = before.nodes.get(node)!;
      const marks = field === "text" ? sliceMarks(old.marks, from, to) : [];
      const remainder = old[field].slice(0, from) + old[field].slice(to);
      return { node, field, offset: from, text: old[field].slice(from, to), marks, remainder };
    });
  const getIndex = ({ id, parent }: PageNode) => before.nodes.get(parent!)!.children.indexOf(id);
  const blocks = deleted
    .filter(({ parent }) => !deletedIds.has(parent!))
    .sort((first, second) => getIndex(first) - getIndex(second))
    .map((node) => ({
      node: node.id,
      parent: node.parent!,
      after: getSiblingId(before, node, -1),
    }));
  const { node, field, to } = ranges.at(-1)!;
  return {
    caret: { ...draft.from },
    hasNewLine: !before.nodes.has(draft.from.node),
    end: { node, field, offset: to },
    blocks,
    fragments,
  };
}

/** Returns false, and changes nothing, if the caret or the content around it has changed since. */
export function restoreCut(
  draft: Draft,
  origin: CutOrigin,
  cutNodes: readonly PageNode[],
): boolean {
  const { caret, end, blocks, fragments } = origin;
  const nodes = new Map(cutNodes.map((node) => [node.id, node]));
  const isChild = (id: NodeId | null, parent: NodeId) =>
    id === null || nodes.has(id) || draft.getNode(parent).children.includes(id);
  const isUnchanged =
    draft.isCollapsed &&
    isSameField(draft.from, caret) &&
    draft.from.offset === caret.offset &&
    (!origin.hasNewLine || isEmpty(draft, draft.node)) &&
    blocks.every(
      ({ node, parent, after }) =>
        nodes.has(node) && isOnPage(draft.model, parent) && isChild(after, parent),
    ) &&
    fragments.every(
      (part) => isOnPage(draft.model, part.node) && draft.getText(part) === part.remainder,
    );
  if (!isUnchanged) return false;
  for (const block of blocks) moveCutNode(draft, nodes, block);
  for (const { node, field, offset, text, marks } of fragments) {
    // A phrase that was cut only in part has kept its XML id.
    const usedIds = new Set(listMarkIds({ marks: draft.getNode(node).marks }));
    const [copy] = omitMarkIds([{ type: "para", marks }], usedIds);
    replaceWithinValue(draft, { node, field, from: offset, to: offset }, text, copy!.marks);
  }
  if (origin.hasNewLine) draft.applyOperation({ op: "delete", node: caret.node });
  if (draft.model.nodes.has(end.node)) draft.setCaret(end);
  return true;
}

/** Brings back the subtree of `node`, which is among `cutNodes`, by a move. */
export function moveCutNode(
  draft: Draft,
  cutNodes: Map<NodeId, PageNode>,
  target: CutOrigin["blocks"][number],
): void {
  const model = { ...draft.model, nodes: cutNodes };
  const subtree = structuredClone(
    [...cutNodes.values()].filter(({ id }) => isInside(model, id, target.node)),
  );
  draft.addChange({ kind: "operation", operation: { op: "move", ...target }, subtree });
}
