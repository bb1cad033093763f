/** Inserting, moving and deleting whole blocks. */
import type { NewNode } from "../../api/types";
import { createTextPosition, type Position } from "../model/anchors";
import { getParent, getSiblingId, listChildren, listPath } from "../model/page-model";
import type { PageNode } from "../model/page-model";
import { getRole } from "../model/vocabulary";
import type { LocalNode } from "../sync/intents";
import type { Command, Draft } from "./draft";

export const PARAGRAPH: NewNode = { type: "para" };

const SECTION_PARENT_TYPES = new Set(["body", "conbody", "refbody", "description"]);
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

/** Inserts `block` after the caret's block, and puts the caret in it. */
export function insertBlock(draft: Draft, block: NewNode): void {
  draft.setCaret(findStart(insertBlocks(draft, [block])[0]!));
}

/**
 * Inserts `blocks` after the block of the section that holds the caret, or in place of an empty
 * paragraph. A note or warning at a step goes into that step.
 */
export function insertBlocks(draft: Draft, blocks: NewNode[]): LocalNode[] {
  const { node } = draft;
  const path = listPath(draft.model, node.id);
  const isNote = blocks.every(({ type }) => ["note", "caution", "warning"].includes(type));
  const parent =
    path.find((other) => isContainer(other) || (isNote && getRole(other) === "item")) ??
    path.at(-1)!;
  const previous = path[path.indexOf(parent) - 1];
  // In reverse order no insertion depends on another, so that all are one edit.
  const inserted = blocks.toReversed().map((block) => {
    return draft.insertNode(parent.id, previous?.id ?? null, block);
  });
  const isEmpty = node.type === "para" && node.text === "" && node.children.length === 0;
  if (previous === node && isEmpty && blocks[0] !== PARAGRAPH) {
    draft.applyOperation({ op: "delete", node: node.id });
  }
  return inserted.reverse();
}

/** Adds a paragraph at the end of the section's own content, before its subsections. */
export const appendParagraph: Command = (draft) => {
  const section = findBody(draft, draft.getNode(draft.model.section));
  const last = listChildren(draft.model, section).findLast((child) => !child.isSection);
  draft.setCaret(findStart(draft.insertNode(section.id, last?.id ?? null, PARAGRAPH)));
};

/** Starts a subsection after the caret's block; the blocks that follow move into it. */
export function insertHeading(draft: Draft, content: NewNode[] = []): LocalNode[] {
  const path = listPath(draft.model, draft.node.id);
  const section =
    path.find(({ isSection, type }) => isSection || SECTION_PARENT_TYPES.has(type)) ?? path.at(-1)!;
  const blocks = listChildren(draft.model, section).filter((child) => !child.isSection);
  const previous = path[path.indexOf(section) - 1];
  const following = previous ? blocks.slice(blocks.indexOf(previous) + 1) : [];
  const type = section.type === "book" || section.type === "part" ? "chapter" : "section";
  const inserted = (content.length > 0 ? content : [{ type }])
    .toReversed()
    .map((node) => draft.insertNode(section.id, blocks.at(-1)?.id ?? null, { ...node, type }))
    .reverse();
  if (content.length === 0 && !section.window) {
    for (const { id } of following) {
      draft.applyOperation({ op: "move", node: id, parent: inserted[0]!.id });
    }
  }
  draft.setCaret({ node: inserted[0]!.id, field: "label", offset: 0 });
  return inserted;
}

/** Swaps the caret's paragraph, step or row with its neighbour. */
export function moveBlock(draft: Draft, direction: -1 | 1): void {
  const block = findBlock(draft);
  const neighbour =
    block && draft.model.nodes.get(getSiblingId(draft.model, block, direction) ?? "");
  if (!neighbour || neighbour.isSection || ["rows", "hidden"].includes(getRole(neighbour))) return;
  const siblings = listChildren(draft.model, getParent(draft.model, block)!);
  if (block.state !== "live") {
    draft.refusal = "Restore this content before you move it.";
  } else if (siblings.some((row) => row.cells?.some((cell) => cell.rowSpan > 1))) {
    draft.refusal = "Split the cells that span several rows before you move a row.";
  } else {
    const after = direction > 0 ? neighbour.id : getSiblingId(draft.model, block, -2);
    draft.applyOperation({ op: "move", node: block.id, parent: block.parent!, after });
  }
}

/** Makes a step a substep of the one before it. */
export const indentStep: Command = (draft) => {
  const step = findBlock(draft);
  if (!isStep(step) || step.state !== "live") return false;
  const previous = draft.model.nodes.get(getSiblingId(draft.model, step, -1) ?? "");
  if (!isStep(previous)) return false;
  draft.applyOperation({ op: "move", node: step.id, parent: previous.id });
};

export const outdentStep: Command = (draft) => {
  const step = findBlock(draft);
  const parent = step && getParent(draft.model, step);
  if (!isStep(step) || step.state !== "live" || !isStep(parent)) return false;
  draft.applyOperation({ op: "move", node: step.id, parent: parent.parent!, after: parent.id });
};

/** Deletes `block`, and puts the caret at the end of the field before it. */
export function deleteBlock(draft: Draft, block: PageNode): void {
  const index = draft.fields.findIndex(({ node }) => listPath(draft.model, node).includes(block));
  const previous = draft.fields[index - 1];
  draft.applyOperation({ op: "delete", node: block.id });
  if (previous) draft.setCaret(draft.getEnd(previous));
}

/** Returns the innermost paragraph, step, note or row at the caret. */
function findBlock(draft: Draft): PageNode | undefined {
  const path = listPath(draft.model, draft.node.id).filter((node) => getRole(node) !== "entry");
  const [block, parent] = path;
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
function findBody(draft: Draft, node: PageNode): PageNode {
  const isTopic = ({ type, isCollapsed }: PageNode) =>
    "href" in node.attributes && !isCollapsed && /^(topic|concept|task|reference)$/.test(type);
  const inner = listChildren(draft.model, node).find(
    (child) => SECTION_PARENT_TYPES.has(child.type) || child.type === "content" || isTopic(child),
  );
  return inner ? findBody(draft, inner) : node;
}

function isStep(node: PageNode | undefined): node is PageNode {
  return node?.type === "step" || node?.type === "proceduralStep";
}

function isContainer(node: PageNode): boolean {
  return getRole(node) === "section" || CONTAINER_TYPES.has(node.type);
}

function findStart(node: LocalNode): Position {
  const first = node.children[0];
  return first && !node.text ? findStart(first) : createTextPosition(node.id, 0);
}
