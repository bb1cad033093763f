/** The page's copy of one section, as GET /pages/{id} returns it. Nodes are immutable. */
import type { Attributes, ConflictKind, Mark, NodeContent, NodeId } from "../../api/types";
import type { NodeState } from "../../api/types";
import { setMarkPresentation, type InheritedWarning, type Presentation } from "./presentation";
import type { Run } from "./runs";

export const OBJECT_CHARACTER = "\uFFFC";

export interface Column {
  id: string;
  isRetained: boolean;
  entryAttributes: Attributes;
}

export interface Cell {
  columnIndex: number;
  columnSpan: number;
  rowSpan: number;
  entries: NodeId[];
}

export interface Summary {
  id: NodeId;
  type: string;
  state: NodeState;
  excerpt: string;
}

export interface PageConflict {
  id: string;
  kind: ConflictKind;
  attribute?: string | null;
  from: number;
  to: number;
  values: string[];
  /** One for each value, if any has marks. */
  sides?: { marks: Mark[] }[];
}

export interface PageNode extends NodeContent {
  id: NodeId;
  marks: Mark[];
  children: NodeId[];
  revision: string;
  /** The nodes whose text this one shows after its own. A model does not hold them. */
  joined?: NodeId[];
  runs: Run[];
  isSection?: boolean;
  isCollapsed?: boolean;
  /** Present if `children` is part of a longer list. */
  window?: { from: number; totalCount: number };
  /** Whether children follow the window. Unsaved changes of `children` do not affect it. */
  hasLaterChildren?: boolean;
  columns?: Column[];
  cells?: Cell[];
  missing?: (Summary & { after: NodeId | null })[];
  conflicts?: PageConflict[];
  /** Absent if the type, label and text say everything, and until the peer has saved the node. */
  presentation?: Presentation;
  /** Present on a node that is outside the page: the section that holds it. */
  section?: NodeId;
}

export interface PageReply {
  section: NodeId;
  ancestors: Summary[];
  nodes: (Omit<PageNode, "marks" | "children"> & Partial<PageNode>)[];
  presentations?: Presentation[];
  inheritedWarnings?: InheritedWarning[];
  /** A later read may resolve more references. */
  isIndexing?: boolean;
  baseVersion: string;
  editStart?: { source: string; start: number };
}

export interface PageModel {
  section: NodeId;
  /** From the section's parent up to the root. */
  ancestors: Summary[];
  nodes: Map<NodeId, PageNode>;
}

const PLACEHOLDER_SEPARATOR = "|";

export function createModel(reply: PageReply): PageModel {
  const nodes = new Map<NodeId, PageNode>();
  for (const node of reply.nodes) nodes.set(node.id, { marks: [], children: [], ...node });
  for (const node of nodes.values()) {
    const { window, children } = node;
    if (window) node.hasLaterChildren = window.from + children.length < window.totalCount;
  }
  for (const presentation of reply.presentations ?? []) {
    const node = nodes.get(presentation.node)!;
    node.presentation = presentation;
    if (presentation.hasDefaultTitle) {
      // It is edited as a label, which the first change stores whole.
      node.label = presentation.title ?? "";
      delete presentation.labelInsertions;
    }
    presentation.marks?.forEach((mark, index) => setMarkPresentation(node.marks[index]!, mark));
  }
  const model = { section: reply.section, ancestors: reply.ancestors, nodes };
  for (const row of [...nodes.values()]) {
    for (const cell of row.cells ?? []) {
      if (cell.entries.length > 0) continue;
      const column = findTable(model, row.id)!.columns![cell.columnIndex]!;
      cell.entries = [addPlaceholder(model, row.id, column)];
    }
  }
  return model;
}

/** Adds the node that stands for the missing entry of `row` in `column`, and returns its id. */
export function addPlaceholder(model: PageModel, row: NodeId, column: Column): NodeId {
  const id = row + PLACEHOLDER_SEPARATOR + column.id;
  model.nodes.set(id, createEmptyNode(id, row, "entry", column.entryAttributes));
  return id;
}

export function createEmptyNode(
  id: NodeId,
  parent: NodeId | null,
  type: string,
  attributes: Attributes,
): PageNode {
  const content = { label: "", text: "", marks: [], children: [], runs: [], revision: "" };
  return { ...content, id, parent, type, attributes, state: "live" };
}

/** Returns the attributes for a copy of a node. An XML id names one element. */
export function omitIds(attributes: Attributes): Attributes {
  return Object.fromEntries(
    Object.entries(attributes).filter(
      ([name]) => !/^((xml:)?id|keel-alias|keel-unselected|keel-split-from)$/.test(name),
    ),
  );
}

export function hasXmlId({ attributes }: { attributes: Attributes }): boolean {
  return "id" in attributes || "xml:id" in attributes;
}

/** Returns the id by which a DITA content reference shows `node`, as its target or a part of that. */
export function getReuseId(node: PageNode | undefined): string | undefined {
  return node?.attributes.id ?? node?.attributes["keel-split-from"];
}

/** Returns `node` as a further part of the element with the id `reuseId`. A section is never one. */
export function addReuseId<Node extends { type: string; attributes?: Attributes }>(
  node: Node,
  reuseId: string,
): Node {
  if (node.type === "section") return node;
  return { ...node, attributes: { ...node.attributes, "keel-split-from": reuseId } };
}

/** A placeholder stands for a table cell without an entry. The first edit in it creates one. */
export function isPlaceholder(id: NodeId): boolean {
  return id.includes(PLACEHOLDER_SEPARATOR);
}

/** Returns `id`, or the row of a placeholder. */
export function getStoredId(id: NodeId): NodeId {
  return id.split(PLACEHOLDER_SEPARATOR)[0]!;
}

/** Returns the node `id`, or the node that it has been joined to. */
export function findTextHost(model: PageModel, id: NodeId): PageNode | undefined {
  return model.nodes.get(id) ?? [...model.nodes.values()].find((node) => node.joined?.includes(id));
}

export function getParent(model: PageModel, node: PageNode): PageNode | undefined {
  return node.parent === null ? undefined : model.nodes.get(node.parent);
}

/** Returns the children in reading order: a `tfoot` is stored before the rows that it follows. */
export function listChildren(model: PageModel, node: PageNode): PageNode[] {
  return node.children
    .flatMap((id) => model.nodes.get(id) ?? [])
    .sort((first, second) => Number(first.type === "tfoot") - Number(second.type === "tfoot"));
}

/** Returns the node `id` and then its ancestors on the page. */
export function listPath(model: PageModel, id: NodeId): PageNode[] {
  const path: PageNode[] = [];
  for (let node = model.nodes.get(id); node; node = getParent(model, node)) path.push(node);
  return path;
}

/** Whether `id` is `ancestor` or lies in it. */
export function isInside(model: PageModel, id: NodeId, ancestor: NodeId): boolean {
  return listPath(model, id).some((node) => node.id === ancestor);
}

/** Whether `id` is live and in the page's tree. A model also holds nodes that are outside it. */
export function isOnPage(model: PageModel, id: NodeId): boolean {
  const path = listPath(model, id);
  const isAttached = path
    .slice(1)
    .every(({ children }, index) => children.includes(path[index]!.id));
  return isAttached && path.at(-1)?.id === model.section && path[0]!.state === "live";
}

/** Returns the innermost node around two nodes of the page. */
export function findCommonAncestor(model: PageModel, first: NodeId, second: NodeId): PageNode {
  return listPath(model, first).find(({ id }) => isInside(model, second, id))!;
}

/** Returns the number of ancestors that `id` has in the manual. */
export function getDepth(model: PageModel, id: NodeId): number {
  return model.ancestors.length + listPath(model, id).length - 1;
}

export function findTable(model: PageModel, id: NodeId): PageNode | undefined {
  return listPath(model, id).find((node) => node.columns);
}

/** Returns the id of the sibling at `distance` from `node`, or null if the page has none. */
export function getSiblingId(model: PageModel, node: PageNode, distance: number): NodeId | null {
  const siblings = getParent(model, node)?.children ?? [];
  return siblings[siblings.indexOf(node.id) + distance] ?? null;
}

/** Whether the position at `distance` from `node` is outside its parent's window. */
export function isSiblingUnloaded(model: PageModel, node: PageNode, distance: number): boolean {
  const parent = getParent(model, node);
  if (!parent?.window || getSiblingId(model, node, distance) !== null) return false;
  return distance < 0 ? parent.window.from > 0 : !!parent.hasLaterChildren;
}

export function getSibling(
  model: PageModel,
  node: PageNode,
  distance: number,
): PageNode | undefined {
  return model.nodes.get(getSiblingId(model, node, distance) ?? "");
}

export function listLaterSiblings(model: PageModel, node: PageNode): PageNode[] {
  return listChildrenAfter(model, getParent(model, node)!, node.id);
}

/** Returns the children of `parent` that follow `after`; all of them for null. */
export function listChildrenAfter(
  model: PageModel,
  parent: PageNode,
  after: NodeId | null,
): PageNode[] {
  const children = listChildren(model, parent);
  return children.slice(children.findIndex(({ id }) => id === after) + 1);
}

/** Returns the rows of `table` that are on the page. */
export function listRows(model: PageModel, table: PageNode): PageNode[] {
  return listChildren(model, table).flatMap((child) =>
    child.cells ? [child] : listChildren(model, child).filter((row) => row.cells),
  );
}

/** Returns whether a text conflict of `node` touches the range from `from` to `to`. */
export function hasTextConflict({ conflicts = [] }: PageNode, from: number, to = from): boolean {
  return conflicts.some(
    (conflict) => conflict.kind === "concurrent_text" && conflict.from <= to && from <= conflict.to,
  );
}
