/** Inserting, moving and deleting whole blocks. */
import type { NewNode, NodeId } from "../../api/types";
import { createTextPosition, type Position } from "../model/anchors";
import { readGrid } from "../model/grid";
import {
  findCommonAncestor,
  getSibling,
  getSiblingId,
  isInside,
  listChildren,
  listPath,
} from "../model/page-model";
import type { PageNode } from "../model/page-model";
import { isListCell } from "../model/selection";
import { getRole } from "../model/vocabulary";
import type { LocalNode } from "../sync/intents";
import { describeDeletion } from "./delete-selection";
import type { Command, Draft } from "./draft";
import { isEmpty } from "./joins";
import { requireLoadedSelection, requireSibling } from "./loaded-range";

export const PARAGRAPH: NewNode = { type: "para" };

export const SECTION_PARENT_TYPES = new Set(["body", "conbody", "refbody", "description"]);
/** Besides sections, the elements of DITA and S1000D that hold any block. */
const CONTAINER_TYPES = new Set(
  "body conbody refbody prereq context result postreq description commonInfo proceduralStep".split(
    " ",
  ),
);

const createRow = (): NewNode => ({
  type: "row",
  children: Array<NewNode>(3).fill({ type: "entry" }),
});

export const BLOCKS = {
  paragraph: PARAGRAPH,
  steps: { type: "procedure", children: [{ type: "step" }] },
  list: { type: "itemizedlist", children: [{ type: "listitem" }] },
  note: { type: "note" },
  caution: { type: "caution" },
  warning: { type: "warning" },
  table: {
    type: "table",
    children: [{ type: "thead", children: [createRow()] }, createRow(), createRow()],
  },
} satisfies Record<string, NewNode>;

/**
 * Inserts `block` after the block of the section that holds the caret, or in place of an empty
 * paragraph, and puts the caret in it. A note or warning at a step goes into that step.
 */
export function insertBlock(draft: Draft, block: NewNode): void {
  const { node } = draft;
  const path = listPath(draft.model, node.id);
  const isNote = ["note", "caution", "warning"].includes(block.type);
  const parent =
    path.find((other) => isContainer(other) || (isNote && getRole(other) === "item")) ??
    path.at(-1)!;
  const previous = path[path.indexOf(parent) - 1];
  draft.setCaret(findStart(draft.insertNode(parent.id, previous?.id ?? null, block)));
  if (previous === node && node.type === "para" && isEmpty(draft, node) && block !== PARAGRAPH) {
    draft.applyOperation({ op: "delete", node: node.id });
  }
}

/** Adds a paragraph at the end of the section's own content, before its subsections. */
export const appendParagraph: Command = (draft) => {
  const section = findBody(draft, draft.getNode(draft.model.section));
  const last = listChildren(draft.model, section).findLast((child) => !child.isSection);
  draft.setCaret(findStart(draft.insertNode(section.id, last?.id ?? null, PARAGRAPH)));
};

/** Swaps the selected paragraphs, steps or rows with their neighbour. */
export function moveBlocks(draft: Draft, direction: -1 | 1): void {
  const blocks = listSelectedBlocks(draft);
  const edge = blocks.at(direction < 0 ? 0 : -1);
  // An upward move names the sibling before the neighbour. A row span ends with the window.
  const distance = edge && (direction < 0 || getRole(edge) === "row") ? 2 : 1;
  if (!edge || !requireSibling(draft, edge, distance * direction)) return;
  const neighbour = getSibling(draft.model, edge, direction);
  if (!neighbour || neighbour.isSection || ["rows", "hidden"].includes(getRole(neighbour))) return;
  if ([...blocks, neighbour].some((block) => isListCell(draft.model, block))) {
    draft.refusal = "Nothing was moved: values would change their columns.";
    return;
  }
  // The heading row of a DITA table is a sibling of the other rows, with its own type.
  if (
    getRole(edge) === "row" &&
    blocks.some(({ type }) => type !== neighbour.type) &&
    getRole(neighbour) === "row"
  )
    return;
  const table = listPath(draft.model, edge.id).find((node) => getRole(node) === "table");
  const grid = table && getRole(edge) === "row" ? readGrid(draft.model, table) : undefined;
  if (
    grid?.cells.some((cell) => cell.rowSpan > 1 && grid.rows[cell.rowIndex]!.parent === edge.parent)
  ) {
    draft.refusal = "Split the cells that span several rows before you move a row.";
  } else if (draft.requireLive(blocks)) {
    draft.moveNodes(
      blocks,
      edge.parent!,
      direction > 0 ? neighbour.id : getSiblingId(draft.model, edge, -2),
    );
  }
}

/** Deletes `block`, and puts the caret at the end of the field before it. */
export function deleteBlock(draft: Draft, block: PageNode): void {
  const deletion = describeDeletion(draft, [block], []);
  // Only the confirmed size has a base version that covers the unloaded nodes.
  if (deletion.unloadedRoots.length > 0 && !draft.confirmedDeletion) {
    draft.unconfirmedDeletion = deletion;
    return;
  }
  const previous = draft.findFieldBefore(block.id);
  const baseVersion = draft.confirmedDeletion?.baseVersion;
  draft.addChange({ kind: "operation", operation: { op: "delete", node: block.id }, baseVersion });
  if (previous) draft.setCaret(draft.getEnd(previous));
}

/** Returns the siblings from the block at the start of the selection to that at its end. */
export function listSelectedBlocks(draft: Draft): PageNode[] {
  const { model } = draft;
  if (!draft.requireChosenSelection()) return [];
  deselectLineBreak(draft);
  const [first, last] = [findBlock(draft, draft.from.node), findBlock(draft, draft.to.node)];
  if (!first || !last) return [];
  const common = findCommonAncestor(model, first.id, last.id);
  if (common === first || common === last) return [common];
  if (!requireLoadedSelection(draft, common)) return [];
  const children = listChildren(model, common);
  const [start, end] = [first, last].map((block) =>
    children.findIndex(({ id }) => isInside(model, block.id, id)),
  );
  const blocks = children.slice(start, end! + 1);
  return blocks.some((block) => block.isSection || getRole(block) === "rows") ? [] : blocks;
}

/** Shortens a selection that ends at the start of a line, which is then no part of a move. */
function deselectLineBreak(draft: Draft): void {
  const { from, to } = draft;
  const { ranges, rectangle } = draft.getExtent();
  if (to.offset > 0 || draft.getText(to) === "" || rectangle || ranges.length < 2) return;
  draft.setCaret(draft.getEnd(ranges.at(-2)!));
  draft.from = from;
}

/** Returns the innermost paragraph, step, note or row around `id`. */
export function findBlock(draft: Draft, id: NodeId): PageNode | undefined {
  const path = listPath(draft.model, id).filter((node) => getRole(node) !== "entry");
  const [block, parent] = path;
  if (block?.type === "seg") return parent;
  // An imported step or cell holds its text in a first paragraph, which stands for it.
  const isLeading =
    block &&
    parent &&
    getRole(block) === "paragraph" &&
    getSiblingId(draft.model, block, -1) === null;
  if (isLeading && (parent.cells || (getRole(parent) === "item" && !parent.text))) return parent;
  return block?.isSection ? undefined : block;
}

/** Returns the node that holds the blocks of `node`: in DITA and S1000D, a descendant. */
export function findBody(draft: Draft, node: PageNode): PageNode {
  const isTopic = ({ type, isCollapsed }: PageNode) =>
    "href" in node.attributes && !isCollapsed && /^(topic|concept|task|reference)$/.test(type);
  const inner = listChildren(draft.model, node).find(
    (child) => SECTION_PARENT_TYPES.has(child.type) || child.type === "content" || isTopic(child),
  );
  return inner ? findBody(draft, inner) : node;
}

export function isContainer(node: PageNode): boolean {
  return getRole(node) === "section" || CONTAINER_TYPES.has(node.type);
}

function findStart(node: LocalNode): Position {
  const first = node.children[0];
  return first && !node.text ? findStart(first) : createTextPosition(node.id, 0);
}
