/** A cut only empties cells. Their XML ids follow the values, so that each reuse keeps its value. */
import type { Draft } from "../commands/draft";
import { hasNoContent } from "../commands/joins";
import type { GridCell } from "../model/grid";
import { hasXmlId, isOnPage, listChildren, type PageNode } from "../model/page-model";
import { getRole } from "../model/vocabulary";
import type { CopiedNode } from "./content";

const ID_ATTRIBUTES = ["id", "xml:id"];

export const UNMOVED_ID_NOTICE =
  "A cut cell has an id that stayed with it. Check the content that reuses that cell or refers to it.";

/** Returns the nodes of this page that still have the XML ids of `entry`, and no other value. */
export function listEmptiedIdHolders(draft: Draft, entry: CopiedNode): PageNode[] {
  return (entry.idHolders ?? [])
    .filter(({ node }) => isOnPage(draft.model, node))
    .map(({ node }) => draft.getNode(node))
    .filter((node) => hasXmlId(node) && hasNoContent(draft, node));
}

/** Moves the id of each `source` to the same kind of node in its `target`; or none, with a notice. */
export function moveCellIds(draft: Draft, moves: { source: PageNode; target: GridCell }[]): void {
  const pairs = moves.map(({ source, target }) => {
    const entry = draft.getNode(target.entries[0]!);
    const holder = getRole(source) === "entry" ? entry : listChildren(draft.model, entry)[0];
    return { source, holder };
  });
  const sourceIds = new Set(moves.map(({ source }) => source.id));
  const canMove = pairs.every(
    ({ source, holder }) =>
      holder?.type === source.type && (!hasXmlId(holder) || sourceIds.has(holder.id)),
  );
  if (!canMove) return void (draft.refusal ??= UNMOVED_ID_NOTICE);
  for (const name of ID_ATTRIBUTES) {
    const moved = pairs.filter(
      ({ source, holder }) => name in source.attributes && holder!.id !== source.id,
    );
    for (const { source } of moved) {
      draft.applyOperation({ op: "setAttribute", node: source.id, name, value: null });
    }
    for (const { source, holder } of moved) {
      const node = draft.createEntry(holder!.id);
      draft.applyOperation({ op: "setAttribute", node, name, value: source.attributes[name]! });
    }
  }
}
