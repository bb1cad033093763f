/** Finds the stored parent for a row that is moved, restored or added to the end of another. */
import { ApiError, type ApiClient } from "../../api/client";
import type { NodeId, NodeSummary } from "../../api/types";
import { SECTION_PARENT_TYPES } from "../../page/commands/block-commands";
import { formatTitle } from "../state/wording";

/** A new node has no `id`. */
type PlacedNode = Pick<NodeSummary, "type" | "isSection"> & { id?: NodeId };

/** Any other section is a topic, a module or an entry of a map, which no body can hold. */
const BODY_SECTION_TYPES = new Set(["section", "levelledPara"]);

/** Only comments and metadata follow a body without having a row. */
const MAX_TRAILING_COUNT = 100;

/**
 * Returns the body of the DITA topic or S1000D module that `target` stands for, if `row` can be its
 * last child and no row of `target` follows that body. Otherwise returns the id of `target`,
 * or throws if that is a module, which admits nothing beside its body.
 */
export async function findDestination(
  api: ApiClient,
  row: PlacedNode,
  target: NodeSummary,
): Promise<NodeId> {
  const parent = await findBody(api, row, target);
  if (target.type !== "dmodule" || parent !== target.id) return parent;
  const message = `Nothing was changed: the data module “${formatTitle(target)}” has no description that could hold this.`;
  throw new ApiError(400, "bad_request", message);
}

async function findBody(api: ApiClient, row: PlacedNode, target: NodeSummary): Promise<NodeId> {
  const isPublicationEntry = target.type === "pm" && row.type === "pmEntry";
  if (row.isSection && !BODY_SECTION_TYPES.has(row.type) && !isPublicationEntry) return target.id;
  const isWrapper = ({ id, type }: NodeSummary) =>
    id === target.labelNode || type === "content" || SECTION_PARENT_TYPES.has(type);
  for (let parent = target.id; ;) {
    const { children } = await api.getNode(parent);
    const others = children.filter((id) => id !== row.id).slice(-MAX_TRAILING_COUNT);
    const locations = others.length > 0 ? await api.getLocations(others) : [];
    const last = locations.findLast(
      (child) => child && (child.hasRow === true || isWrapper(child)),
    );
    if (!last || last.hasRow) return target.id;
    if (isPublicationEntry && last.type === "content") return last.id;
    if (SECTION_PARENT_TYPES.has(last.type)) return last.id;
    parent = last.id;
  }
}
