/** Changing the level of steps and list items. Neither direction changes the order of any text. */
import type { NodeId } from "../../api/types";
import { readConditions } from "../model/attributes";
import {
  getParent,
  getSibling,
  listChildren,
  listLaterSiblings,
  type PageNode,
} from "../model/page-model";
import { getRole } from "../model/vocabulary";
import { listSelectedBlocks } from "./block-commands";
import type { Draft } from "./draft";
import { requireSibling } from "./loaded-range";

/** These hold their substeps directly. Any other item needs a list around them. */
const SELF_NESTING_TYPES = new Set(["step", "proceduralStep"]);

export function isItem(node: PageNode | undefined): boolean {
  return node !== undefined && getRole(node) === "item";
}

export function isList(node: PageNode | undefined): boolean {
  return node !== undefined && ["steps", "list"].includes(getRole(node));
}

/** Makes the selected items the last children of the item before them. */
export function indentItems(draft: Draft): void {
  const items = listSelectedItems(draft);
  if (!items[0] || !requireSibling(draft, items[0], -1)) return;
  const previous = getSibling(draft.model, items[0], -1);
  if (!previous || !isItem(previous)) {
    draft.refusal = "There is no step or item directly above this one to indent it under.";
    return;
  }
  appendItems(draft, previous, items);
}

/** Moves the selected items behind their parent. What followed them there becomes their content. */
export function outdentItems(draft: Draft): void {
  const items = listSelectedItems(draft);
  const last = items.at(-1);
  const parent = last && getParent(draft.model, last);
  const owner = parent && isList(parent) ? getParent(draft.model, parent) : parent;
  if (!last || !parent || !owner || !isItem(owner)) return;
  if (parent.window || owner.window) {
    draft.refusal = "This list is too long for that. Move the step in the outline.";
    return;
  }
  const afterList = parent === owner ? [] : listLaterSiblings(draft.model, parent);
  const later = listLaterSiblings(draft.model, last);
  const conditions = parent === owner ? undefined : readConditions([parent]);
  const hasOtherValue = (node: PageNode) =>
    Object.entries(conditions ?? {}).some(
      ([name, value]) => (node.attributes[name] ?? value) !== value,
    );
  if (
    [...items, ...later].some(hasOtherValue) ||
    (afterList.length > 0 && readConditions([last, parent, owner])) ||
    (later.length > 0 && readConditions([last, owner]))
  ) {
    draft.refusal =
      "This was not outdented, because it would change the conditions or flags of other text.";
    return;
  }
  for (const item of [...items, ...later]) draft.addMissingAttributes(item, conditions);
  // Each single move keeps the document order, so the peer lists any concurrent insert that it passes.
  if (later.length > 0) appendItems(draft, last, later);
  draft.moveNodes(afterList, last.id);
  draft.moveNodesForward(items, owner.parent!, owner.id);
  if (parent !== owner && parent.label === "" && draft.getNode(parent.id).children.length === 0) {
    draft.applyOperation({ op: "delete", node: parent.id });
  }
  // The condition is not copied, because Tab and Shift+Tab would then add it to any item.
  const ownerConditions = Object.entries(readConditions([owner]) ?? {});
  const lacksCondition = ({ id }: PageNode) =>
    ownerConditions.some(([name, value]) => draft.getNode(id).attributes[name] !== value);
  if (items.some(lacksCondition)) {
    draft.refusal =
      "The outdented text is no longer under the conditions or flags of its former step. Undo puts it back.";
  }
}

function listSelectedItems(draft: Draft): PageNode[] {
  const blocks = listSelectedBlocks(draft);
  return isItem(blocks[0]) && isItem(blocks.at(-1)) && draft.requireLive(blocks) ? blocks : [];
}

function appendItems(draft: Draft, owner: PageNode, items: PageNode[]): void {
  const source = getParent(draft.model, items[0]!)!;
  const lastChild = listChildren(draft.model, owner).at(-1);
  const isSameKind =
    lastChild && listChildren(draft.model, lastChild).at(-1)?.type === items[0]!.type;
  let parent: NodeId = owner.id;
  if (isSameKind && isList(lastChild)) parent = lastChild.id;
  else if (isList(source) && !SELF_NESTING_TYPES.has(owner.type)) {
    parent = draft.insertNode(owner.id, undefined, { type: source.type }).id;
  }
  draft.moveNodes(items, parent);
}
