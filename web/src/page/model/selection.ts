/** What a selection covers. Highlighting, formatting, copying and deleting all read it from here. */
import type { NodeId } from "../../api/types";
import { isSameField, type Field, type Position } from "./anchors";
import { computeBounds, containsArea, findCellAround, readGrid } from "./grid";
import type { Grid, GridCell } from "./grid";
import { findCommonAncestor, isInside, listChildren, listPath } from "./page-model";
import type { PageModel, PageNode } from "./page-model";
import { getRole } from "./vocabulary";

/** A part of one field. */
export interface FieldRange extends Field {
  from: number;
  to: number;
}

/** DITA and S1000D need these around a section's blocks, so they stay when the blocks go. */
const WRAPPER_TYPES = new Set(
  "body conbody refbody taskbody content description mainProcedure tgroup".split(" "),
);

/**
 * The selection from `from` to `to`, in one state of the model. With its ends in two cells of a
 * table it is the rectangle between them; otherwise it is everything between them.
 */
export class SelectionExtent {
  /** The selected part of each field, in the order of the page. */
  readonly ranges: FieldRange[];
  readonly rectangle: { grid: Grid; cells: GridCell[] } | undefined;
  /** Whether it surrounds a subsection that the page shows only as a link. */
  skipsSubsection = false;
  /** The nodes whose content is selected in part or whole, if the selection has several fields. */
  private readonly coverage = new Map<NodeId, "part" | "whole">();
  /** The node with the page's title: its section, or the topic in an entry of a DITA map. */
  private readonly titleNode: NodeId;
  private readonly rangesByField = new Map<string, FieldRange>();

  /** `fields` are the rendered fields in order. */
  constructor(
    private readonly model: PageModel,
    fields: readonly Field[],
    from: Position,
    to: Position,
  ) {
    this.titleNode = (fields[0] ?? from).node;
    const getWholeRange = ({ node, field }: Field) => {
      return { node, field, from: 0, to: model.nodes.get(node)![field].length };
    };
    const findIndex = (end: Field) => fields.findIndex((field) => isSameField(field, end));
    this.rectangle = from.node === to.node ? undefined : findRectangle(model, from, to);
    if (this.rectangle) {
      const entries = new Set(this.rectangle.cells.flatMap((cell) => cell.entries));
      const isSelected = ({ node }: Field) =>
        listPath(model, node).some(({ id }) => entries.has(id));
      this.ranges = fields.filter(isSelected).map(getWholeRange);
    } else {
      const selected = isSameField(from, to)
        ? [from]
        : fields.slice(findIndex(from), findIndex(to) + 1);
      this.ranges = selected.map(getWholeRange);
      this.ranges[0]!.from = from.offset;
      this.ranges.at(-1)!.to = to.offset;
    }
    for (const range of this.ranges) this.rangesByField.set(formatField(range), range);
    if (this.ranges.length > 1) this.computeCoverage(new Set(fields.map(formatField)));
  }

  get start(): Position {
    const { node, field, from } = this.ranges[0]!;
    return { node, field, offset: from };
  }

  findRange(node: NodeId, field: Field["field"]): FieldRange | undefined {
    return this.rangesByField.get(formatField({ node, field }));
  }

  touchesNode(id: NodeId): boolean {
    return this.coverage.has(id);
  }

  coversNode(id: NodeId): boolean {
    return this.coverage.get(id) === "whole";
  }

  /** Whether all of `node` is selected, and it can leave its parent. A cell or a row cannot. */
  coversBlock(node: PageNode): boolean {
    const isFixed =
      isInside(this.model, this.titleNode, node.id) ||
      WRAPPER_TYPES.has(node.type) ||
      isGridPart(node) ||
      isListCell(this.model, node);
    return !isFixed && this.coversNode(node.id);
  }

  /** Returns the long lists of which the selection reaches children that are not on the page. */
  listCrossedWindows(): PageNode[] {
    const { model, coverage } = this;
    return [...coverage.keys()]
      .map((id) => model.nodes.get(id)!)
      .filter(({ window, children, hasLaterChildren }) => {
        if (!window) return false;
        return (
          (window.from > 0 && coverage.has(children[0]!)) ||
          (hasLaterChildren && coverage.has(children.at(-1)!))
        );
      });
  }

  private computeCoverage(renderedFields: ReadonlySet<string>): void {
    const { model, rectangle } = this;
    const entries = new Set(rectangle?.cells.flatMap((cell) => cell.entries));
    // Whether the walk is between the two ends, where content without text is selected too.
    let isBetween = false;
    /** Returns, for each part of `node` that the page shows, whether it is wholly selected. */
    const visitNode = (node: PageNode): boolean[] => {
      if (getRole(node) === "hidden") return [];
      if (node.isCollapsed && isBetween) this.skipsSubsection = true;
      if (node.isCollapsed) return [false];
      if (entries.has(node.id)) isBetween = true;
      const parts: boolean[] = [];
      let isTouched = false;
      for (const field of ["label", "text"] as const) {
        if (!renderedFields.has(formatField({ node: node.id, field }))) continue;
        const range = this.findRange(node.id, field);
        const isOptional = field === "label" && node.label === "" && !node.isSection;
        if (!isOptional) parts.push(range?.from === 0 && range.to === node[field].length);
        if (range) isTouched = true;
        if (range && !rectangle) isBetween = range !== this.ranges.at(-1);
      }
      const { window } = node;
      if (window && window.from > 0) parts.push(isBetween);
      const children = listShownChildren(model, node);
      parts.push(...children.flatMap(visitNode));
      if (node.hasLaterChildren) parts.push(isBetween);
      if (parts.length === 0) parts.push(isBetween);
      if (entries.has(node.id)) isBetween = false;
      const isWhole = parts.every(Boolean);
      if (isWhole || isTouched || children.some(({ id }) => this.coverage.has(id))) {
        this.coverage.set(node.id, isWhole ? "whole" : "part");
      }
      return [isWhole];
    };
    visitNode(model.nodes.get(model.section)!);
  }
}

/** Whether others' edits have added to, or collapsed, a selection of the fields `chosen`. */
export function isSelectionAltered(chosen: readonly Field[], { ranges }: SelectionExtent): boolean {
  if (chosen.length === 0) return false;
  if (ranges.length === 1) return chosen.length > 1;
  const names = new Set(chosen.map(formatField));
  return ranges.some((range) => !names.has(formatField(range)));
}

export function isGridPart(node: PageNode): boolean {
  return ["rows", "row", "entry"].includes(getRole(node));
}

/** Whether the index of `node` among its siblings gives its column in a DocBook list. */
export function isListCell(model: PageModel, { type, parent }: PageNode): boolean {
  const columnCount = Number(model.nodes.get(parent ?? "")?.attributes.columns);
  return type === "seg" || type === "segtitle" || (type === "member" && columnCount > 1);
}

/** Returns the children in the order of the page, which for a row is that of its columns. */
export function listShownChildren(model: PageModel, node: PageNode): PageNode[] {
  if (!node.cells) return listChildren(model, node);
  return node.cells.flatMap(({ entries }) => entries.map((id) => model.nodes.get(id)!));
}

function formatField({ node, field }: Field): string {
  return `${field}:${node}`;
}

/** A merged cell that reaches out of the rectangle also belongs to other columns, and is left out. */
function findRectangle(model: PageModel, from: Field, to: Field) {
  const common = findCommonAncestor(model, from.node, to.node);
  const table = listPath(model, common.id).find((node) => !["rows", "row"].includes(getRole(node)));
  if (!table || getRole(table) !== "table") return undefined;
  const grid = readGrid(model, table);
  const [first, last] = [from, to].map(({ node }) => findCellAround(model, grid, node));
  if (!first || !last || first === last) return undefined;
  const bounds = computeBounds([first, last]);
  return { grid, cells: grid.cells.filter((cell) => containsArea(bounds, cell)) };
}
