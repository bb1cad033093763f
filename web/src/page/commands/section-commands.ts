/** Starting a subsection in the middle of the text, which keeps its order. */
import type { NodeId } from "../../api/types";
import {
  getDepth,
  getReuseId,
  getSiblingId,
  hasXmlId,
  listChildren,
  listChildrenAfter,
  listPath,
  omitIds,
} from "../model/page-model";
import type { PageNode } from "../model/page-model";
import { getRole } from "../model/vocabulary";
import { findBody, SECTION_PARENT_TYPES } from "./block-commands";
import type { Command, Draft, Gap } from "./draft";
import { isList } from "./list-commands";

/** Starts a subsection after the caret's block. */
export const insertHeading: Command = (draft) => {
  insertSections(draft, { parent: draft.node.id, after: null }, Infinity, (gap, type) => {
    const { id } = draft.insertNode(gap.parent, gap.after, { type });
    draft.setCaret({ node: id, field: "label", offset: 0 });
    return id;
  });
};

function canHoldSections({ isSection, type }: PageNode): boolean {
  return isSection || SECTION_PARENT_TYPES.has(type);
}

/**
 * Inserts sections as near to `gap` as they can be. The blocks that follow move into the last one.
 *
 * @param depth the depth in the manual that the sections get if they start where others end
 * @param insert inserts sections of `type`, and returns the last
 */
export function insertSections(
  draft: Draft,
  gap: Gap,
  depth: number,
  insert: (gap: Gap, type: string) => NodeId,
): void {
  const isBlock = (node: PageNode) => !node.isSection && getRole(node) !== "hidden";
  let { parent, after } = leaveBlocks(draft, gap);
  // The parts of a reused text must stay siblings.
  const reuseId = getReuseId(draft.model.nodes.get(after ?? ""));
  if (reuseId)
    after = listChildren(draft.model, parent).findLast(
      (child) => getReuseId(child) === reuseId,
    )!.id;
  // From a title, the section's own text stays where it is.
  if (draft.from.field === "label" && draft.node.parent !== parent.id && !parent.window) {
    after ??= listChildren(draft.model, parent).findLast(isBlock)?.id ?? null;
  }
  const following = listChildrenAfter(draft.model, parent, after).filter(isBlock);
  const isAtEnd = () =>
    listChildrenAfter(draft.model, parent, after).length === 0 && !parent.window;
  while (
    parent.isSection &&
    parent.id !== draft.model.section &&
    getDepth(draft.model, parent.id) >= depth &&
    isAtEnd()
  ) {
    [parent, after] = [draft.getNode(parent.parent!), parent.id];
  }
  const type = parent.type === "book" || parent.type === "part" ? "chapter" : "section";
  let last = draft.getNode(insert({ parent: parent.id, after }, type));
  if (parent.window || !last.isSection || following.some(({ state }) => state !== "live")) return;
  for (
    let inner: PageNode | undefined = last;
    inner?.isSection;
    inner = listChildren(draft.model, last).at(-1)
  ) {
    last = findBody(draft, inner);
  }
  draft.moveNodes(following, last.id);
}

/** Returns the position after the blocks around `gap`. An outermost list is split there. */
function leaveBlocks(draft: Draft, gap: Gap): { parent: PageNode; after: NodeId | null } {
  const path = listPath(draft.model, gap.parent);
  const parent = path.find(canHoldSections) ?? path.at(-1)!;
  const [block, item] = path.slice(0, path.indexOf(parent)).reverse();
  if (!block) return { parent, after: gap.after };
  const lastKept = item?.id ?? gap.after;
  if (!isList(block) || block.window || block.state !== "live" || draft.node.id === block.id)
    return { parent, after: block.id };
  if (lastKept === null) return { parent, after: getSiblingId(draft.model, block, -1) };
  // A split would shorten the reuses of a DITA list.
  if (/^(ol|ul|sl)$/.test(block.type) && hasXmlId(block)) return { parent, after: block.id };
  const rest = listChildrenAfter(draft.model, block, lastKept);
  if (rest.length > 0) {
    const attributes = omitIds(block.attributes);
    delete attributes.startingnumber;
    if (getRole(block) === "steps") attributes.continuation = "continues";
    draft.moveNodesForward(
      rest,
      draft.insertNode(parent.id, block.id, { type: block.type, attributes }).id,
      null,
    );
  }
  return { parent: draft.getNode(parent.id), after: block.id };
}
