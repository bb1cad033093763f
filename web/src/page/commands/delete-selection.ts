/** Deleting a selection. A block that is selected whole goes to the memory area unchanged. */
import type { NodeId } from "../../api/types";
import { MIN_CONFIRMED_NODE_COUNT, type Deletion } from "../../common/deletion-size";
import { createTextPosition, type Field } from "../model/anchors";
import {
  isInside,
  isPlaceholder,
  listChildren,
  listPath,
  type PageNode,
} from "../model/page-model";
import { listShownChildren, type FieldRange, type SelectionExtent } from "../model/selection";
import { getRole } from "../model/vocabulary";
import type { Draft } from "./draft";
import { canJoin, joinText } from "./joins";
import { replaceWithinValue } from "./value-marks";

type Purpose = "replace" | "delete" | "cut";

/** Returns false, and changes nothing, after a refusal or if a confirmation must come first. */
export function deleteSelection(draft: Draft, purpose: Purpose): boolean {
  const { model } = draft;
  const extent = draft.getExtent();
  const blocks = listDeletedBlocks(draft, extent, purpose);
  const findBlock = (id: NodeId) => blocks.find((block) => isInside(model, id, block.id));
  if (!draft.requireChosenSelection()) return false;
  if (extent.listCrossedWindows().some(({ id }) => !findBlock(id))) {
    draft.refusal =
      "Nothing was deleted: the selection holds part of a table or list that is too long.";
    return false;
  }

  const ranges = extent.ranges.filter(({ node }) => !findBlock(node));
  // A cut is the first half of a move, and can write the clipboard only during its event.
  if (purpose !== "cut" && !draft.confirmedDeletion) {
    const deletion = describeDeletion(draft, blocks, ranges);
    if (deletion.nodeCount >= MIN_CONFIRMED_NODE_COUNT || deletion.unloadedRoots.length > 0) {
      draft.unconfirmedDeletion = deletion;
      return false;
    }
  }
  const { start } = extent;
  const startBlock = findBlock(start.node);
  const end = extent.ranges.at(-1)!;
  const keepsEnd = ranges.includes(end);
  if (!startBlock) draft.setCaret(start);
  else leaveBlock(draft, startBlock, ranges[0]);
  for (const range of ranges) replaceWithinValue(draft, range, "");
  const baseVersion = draft.confirmedDeletion?.baseVersion;
  for (const { id } of blocks) {
    draft.addChange({ kind: "operation", operation: { op: "delete", node: id }, baseVersion });
  }
  if (!startBlock && keepsEnd && ranges.length > 1 && canJoin(draft, start, end))
    joinText(draft, start, end);
  return true;
}

export function describeDeletion(draft: Draft, blocks: PageNode[], ranges: FieldRange[]): Deletion {
  const nodeIds = new Set(ranges.filter(({ from, to }) => from < to).map(({ node }) => node));
  const texts = ranges.map((range) => draft.getText(range).slice(range.from, range.to));
  const unloadedRoots: NodeId[] = [];
  const visitNode = (node: PageNode) => {
    if (node.window) {
      unloadedRoots.push(node.id);
    } else if (!isPlaceholder(node.id)) {
      nodeIds.add(node.id);
      texts.push(node.label, node.text);
      listChildren(draft.model, node).forEach(visitNode);
    }
  };
  blocks.forEach(visitNode);
  const wordCount = texts.join(" ").match(/\S+/g)?.length ?? 0;
  return { nodeCount: nodeIds.size, wordCount, unloadedRoots };
}

function listDeletedBlocks(draft: Draft, extent: SelectionExtent, purpose: Purpose): PageNode[] {
  const { model } = draft;
  const keptIds = new Set<NodeId>();
  const keepField = (field: Field | undefined) => {
    for (const node of field ? listPath(model, field.node) : []) {
      if (purpose === "replace" || !node.isSection) keptIds.add(node.id);
    }
  };
  if (keepsFirstBlock(draft, extent, purpose)) keepField(extent.start);
  const visitNode = (node: PageNode): PageNode[] => {
    if (!extent.touchesNode(node.id)) return [];
    if (extent.coversBlock(node) && !keptIds.has(node.id)) return [node];
    // An imported cell holds its text in a paragraph, which an emptied cell still needs.
    if (getRole(node) === "entry")
      keepField(extent.ranges.find((range) => isInside(model, range.node, node.id)));
    return listShownChildren(model, node).flatMap(visitNode);
  };
  return visitNode(draft.getNode(model.section));
}

/** Whether a wholly selected block at the start of the selection stays, emptied, for the caret. */
function keepsFirstBlock(
  draft: Draft,
  { start, ranges }: SelectionExtent,
  purpose: Purpose,
): boolean {
  // A cut block goes, so that a paste can move it. The title of a table or warning is no line to go on in.
  if (purpose === "cut" || (start.field === "label" && !draft.getNode(start.node).isSection))
    return false;
  const end = ranges.at(-1)!;
  const includesLineBreak = end.to === 0 && draft.getText(end) !== "";
  return purpose === "replace" || !includesLineBreak;
}

/** Puts the caret where a paste returns `block` to its position. `next` is the next kept field. */
function leaveBlock(draft: Draft, block: PageNode, next: Field | undefined): void {
  if (block.isSection) return draft.setCaret(draft.getEnd(draft.findFieldBefore(block.id)!));
  const type = getRole(block) === "item" ? block.type : "para";
  const sibling =
    next && listPath(draft.model, next.node).find(({ parent }) => parent === block.parent);
  if (sibling?.type === type) return draft.setCaret({ ...next!, offset: 0 });
  draft.setCaret(createTextPosition(draft.insertNode(block.parent!, block.id, { type }).id, 0));
}
