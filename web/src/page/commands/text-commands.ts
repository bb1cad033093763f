/** Typing, deleting, splitting and joining text. */
import type { Mark, NodeId } from "../../api/types";
import { createAnchor, createTextPosition, isSameField, type Field } from "../model/anchors";
import { getParent, getSiblingId, listPath, type PageNode } from "../model/page-model";
import { getRole, isAdmonition, type Role } from "../model/vocabulary";
import { insertBlock, PARAGRAPH } from "./block-commands";
import type { Command, Draft } from "./draft";
import { moveToCellBelow } from "./table-commands";

const GRID_ROLES: ReadonlySet<Role> = new Set(["rows", "row", "entry"]);

/** Replaces the selection. */
export function insertText(draft: Draft, text: string, marks: readonly Mark[] = []): void {
  if (!isSameField(draft.from, draft.to)) deleteSelection(draft);
  draft.setCaret(draft.replaceText(draft.listRanges()[0]!, text, marks));
}

/** Deletes what is selected. Cells are emptied, and a node that is partly outside stays. */
export function deleteSelection(draft: Draft): void {
  const ranges = draft.listRanges();
  const { from, to, model } = draft;
  const boundaryNodes = new Set([...listPath(model, from.node), ...listPath(model, to.node)]);
  const deleted = new Set<NodeId>();
  for (const range of ranges) {
    const outermost = listPath(model, range.node).findLast(
      (node) => !boundaryNodes.has(node) && !GRID_ROLES.has(getRole(node)),
    );
    if (outermost && range !== ranges[0] && range !== ranges.at(-1)) deleted.add(outermost.id);
    else draft.replaceText(range, "");
  }
  for (const node of deleted) draft.applyOperation({ op: "delete", node });
  draft.setCaret(from);
  if (ranges.length > 1 && canJoin(draft, from, to)) joinText(draft, from, to);
}

/** Backspace. Within a field the browser deletes, because it knows the grapheme clusters. */
export const deleteBackward: Command = (draft) => {
  if (!draft.isCollapsed) return deleteSelection(draft);
  if (draft.from.offset > 0) return false;
  const field = draft.from;
  const previous = draft.fields[draft.indexOf(field) - 1];
  if (!previous) return;
  if (canJoin(draft, previous, field)) return joinText(draft, previous, field);
  const empty = findEmptyBlock(draft, draft.node);
  const outside = draft.fields
    .slice(0, draft.indexOf(field))
    .findLast(({ node }) => !empty || !listPath(draft.model, node).includes(empty));
  if (empty) draft.applyOperation({ op: "delete", node: empty.id });
  if (outside) draft.setCaret(draft.getEnd(outside));
};

/** The Delete key. */
export const deleteForward: Command = (draft) => {
  if (!draft.isCollapsed) return deleteSelection(draft);
  if (draft.from.offset < draft.getText(draft.from).length) return false;
  const next = draft.fields[draft.indexOf(draft.from) + 1];
  if (next && canJoin(draft, draft.from, next)) joinText(draft, draft.from, next);
};

/** Enter. */
export const splitBlock: Command = (draft) => {
  if (getRole(draft.node) === "entry") return moveToCellBelow(draft);
  if (!draft.isCollapsed) deleteSelection(draft);
  const { node, from, model } = draft;
  const role = getRole(node);
  const parent = getParent(model, node);
  const isAtEnd = from.offset === node.text.length;
  if (from.field === "label") return leaveLabel(draft);
  if (role === "listing") return insertText(draft, "\n");
  if (!parent || role === "section" || (isAdmonition(role) && isAtEnd)) {
    return draft.setCaret(createTextPosition(draft.insertNode(node.id, null, PARAGRAPH).id, 0));
  }
  const isEmptyLast = isEmpty(draft, node) && getSiblingId(model, node, 1) === null;
  if (isEmptyLast && (role === "item" || isAdmonition(getRole(parent)))) {
    const empty = findEmptyBlock(draft, node);
    insertBlock(draft, PARAGRAPH);
    return draft.applyOperation({ op: "delete", node: (empty ?? node).id });
  }
  // A DITA step has exactly one command.
  if (node.type === "cmd" && isAtEnd && node.text !== "") {
    const step = draft.insertNode(parent.parent!, parent.id, { type: parent.type });
    return draft.setCaret(createTextPosition(step.id, 0));
  }
  // An imported step holds its text in paragraphs; a second Enter starts the next step.
  if (isEmptyLast && getRole(parent) === "item" && parent.children.length > 1) {
    const item = draft.insertNode(parent.parent!, parent.id, { type: parent.type });
    draft.setCaret(createTextPosition(item.id, 0));
    return draft.applyOperation({ op: "delete", node: node.id });
  }
  if (node.state !== "live" && !isAtEnd) {
    draft.refusal = "Restore this text before you split it.";
    return;
  }
  // Nodes that were split from one node share its key space, which grows with each split.
  const isNewNode = isAtEnd && Object.keys(node.attributes).length === 0;
  const next = isNewNode
    ? draft.insertNode(parent.id, node.id, { type: node.type }).id
    : draft.splitText(from);
  draft.setCaret(createTextPosition(next, 0));
};

function leaveLabel(draft: Draft): void {
  const { node } = draft;
  const next = draft.fields[draft.indexOf(draft.from) + 1];
  const isInside = next && listPath(draft.model, next.node).includes(node);
  if (isInside && (!node.isSection || (next.field === "text" && draft.getText(next) === ""))) {
    draft.setCaret({ ...next, offset: 0 });
  } else if (node.isSection) {
    draft.setCaret(createTextPosition(draft.insertNode(node.id, null, PARAGRAPH).id, 0));
  } else {
    insertBlock(draft, PARAGRAPH);
  }
}

/** A join never takes text into or out of a cell or a warning, or across unseen content. */
function canJoin(draft: Draft, first: Field, second: Field): boolean {
  if (first.field !== "text" || second.field !== "text") return false;
  const [target, source] = [draft.getNode(first.node), draft.getNode(second.node)];
  const role = getRole(source);
  if (source.label !== "" || role === "entry" || role === "section") return false;
  const previousId = getSiblingId(draft.model, source, -1);
  if (previousId === null) return source.parent === target.id && role === "paragraph";
  return previousId === target.id && getRole(target) === role && target.children.length === 0;
}

function joinText(draft: Draft, first: Field, second: Field): void {
  const [target, source] = [draft.getNode(first.node), draft.getNode(second.node)];
  if (source.text !== "" && isEmpty(draft, target)) {
    draft.applyOperation({ op: "delete", node: target.id });
    return draft.setCaret({ ...second, offset: 0 });
  }
  const end = draft.getEnd(first);
  if (isEmpty(draft, source)) {
    draft.applyOperation({ op: "delete", node: source.id });
  } else if (source.state === "live" && target.state === "live") {
    draft.addChange({ kind: "joinText", anchor: createAnchor(draft.model, end), node: source.id });
  } else {
    draft.refusal = "Restore this text before you join it.";
    return;
  }
  draft.setCaret(end);
}

function isEmpty(draft: Draft, node: PageNode): boolean {
  return node.children.length === 0 && hasNoContent(draft, node);
}

function hasNoContent(draft: Draft, node: PageNode): boolean {
  const role = getRole(node);
  if (node.text || node.label || node.window || node.isCollapsed || role === "other") return false;
  return node.children.every((id) => hasNoContent(draft, draft.getNode(id)));
}

/** Returns the outermost node around `node` that has no content and is not part of a table. */
function findEmptyBlock(draft: Draft, node: PageNode): PageNode | undefined {
  let empty: PageNode | undefined;
  for (const ancestor of listPath(draft.model, node.id)) {
    const isFixed = ancestor.id === draft.model.section || GRID_ROLES.has(getRole(ancestor));
    if (isFixed || !hasNoContent(draft, ancestor)) break;
    empty = ancestor;
    if (ancestor.isSection) break;
  }
  return empty;
}
