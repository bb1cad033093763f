/** Reads the selection as nodes, with all markup, known or not. */
import type { Attributes } from "../../api/types";
import { deleteSelection } from "../commands/delete-selection";
import type { Draft } from "../commands/draft";
import { isItem, isList } from "../commands/list-commands";
import { bindScope, copyAttributes, readConditions } from "../model/attributes";
import {
  computeBounds,
  createSpanAttributes,
  findGridCell,
  getColumnName,
  hasReusedRow,
  readGrid,
} from "../model/grid";
import type { Grid, GridCell } from "../model/grid";
import {
  findCommonAncestor,
  getDepth,
  hasXmlId,
  isInside,
  isOnPage,
  listChildren,
  listPath,
  type PageNode,
} from "../model/page-model";
import { findMarkPresentation, setMarkPresentation, type HtmlNode } from "../model/presentation";
import { isGridPart, isListCell, type FieldRange, type SelectionExtent } from "../model/selection";
import { getRole, holdsText } from "../model/vocabulary";
import { sliceMarks } from "../sync/preview";
import {
  createTable,
  getCopiedRole,
  isPlainText,
  unwrapEntry,
  unwrapNode,
  type CopiedNode,
} from "./content";
import { describeCutOrigin } from "./cut-origin";
import { formatScript } from "../model/scripts";

/** Returns undefined after a refusal. */
export function copySelection(draft: Draft, isCut = false): CopiedNode[] | undefined {
  const extent = draft.getExtent();
  const isAll =
    extent.ranges.length >= draft.fields.length - 1 &&
    draft.indexOf(draft.to) > 0 &&
    draft.from.offset === 0;
  if (
    extent.skipsSubsection ||
    (isAll && [...draft.model.nodes.values()].some((node) => node.isCollapsed))
  ) {
    draft.refusal =
      "The subsections that are shown as links were not copied. Open each to copy it.";
  }
  if (dividesReusedRow(draft, extent)) {
    draft.refusal = "Nothing was copied: a reused row can only be copied with all its columns.";
    return undefined;
  }
  if (extent.listCrossedWindows().length === 0)
    return new Copier(draft, extent, isCut).copySelection();
  draft.refusal =
    "Nothing was copied: the selection holds a table or list that is too long. Move it in the outline.";
}

function dividesReusedRow({ model }: Draft, { rectangle }: SelectionExtent): boolean {
  if (!rectangle) return false;
  const bounds = computeBounds(rectangle.cells);
  return (
    bounds.columnSpan < computeBounds(rectangle.grid.cells).columnSpan &&
    hasReusedRow(model, rectangle.grid, bounds)
  );
}

/** Returns the copy, and the page's nodes that were deleted whole; undefined after a refusal. */
export function cutSelection(
  draft: Draft,
): { nodes: CopiedNode[]; deleted: PageNode[] } | undefined {
  const { model } = draft;
  const extent = draft.getExtent();
  const leavesUntitledSection = ({ node: id, field, from, to }: FieldRange) => {
    const node = draft.getNode(id);
    return (
      node.isSection &&
      field === "label" &&
      from === 0 &&
      to === node.label.length &&
      to > 0 &&
      !extent.coversBlock(node)
    );
  };
  if (extent.ranges.length > 1 && extent.ranges.some(leavesUntitledSection)) {
    draft.refusal =
      "Nothing was cut: references would stay on a section without its title. Select a whole subsection, or move it in the outline.";
    return undefined;
  }
  const covered = [...model.nodes.values()].filter(({ id }) =>
    listPath(model, id).some((node) => extent.coversBlock(node)),
  );
  const before = { ...model, nodes: new Map(model.nodes) };
  const nodes = copySelection(draft, true);
  if (!nodes || !deleteSelection(draft, "cut")) return undefined;
  const deleted = covered.filter(({ id }) => !isOnPage(draft.model, id));
  if (nodes[0]) nodes[0].cutOrigin = describeCutOrigin(draft, before, extent.ranges, deleted);
  return { nodes, deleted };
}

/** Returns a whole copy of `root`, whose descendants are in `subtree`. */
export function copySubtree(root: PageNode, subtree: PageNode[]): CopiedNode {
  const { id, type, label, text } = root;
  const children = root.children.flatMap((child) =>
    subtree.filter((node) => node.id === child).map((node) => copySubtree(node, subtree)),
  );
  return {
    type,
    label,
    text,
    marks: copyMarks(root),
    attributes: copyAttributes(root),
    children,
    original: { node: id },
  };
}

class Copier {
  constructor(
    private readonly draft: Draft,
    private readonly extent: SelectionExtent,
    private readonly isCut: boolean,
  ) {}

  copySelection(): CopiedNode[] {
    const { draft, extent } = this;
    if (extent.ranges.length > 1) return this.addLineBreak(this.copyBlocks());
    const content = this.copyField(draft.node, draft.from.field);
    if (content.isFragment || draft.from.field === "label") return [{ type: "para", ...content }];
    const conditions = readConditions(this.listLineHolders());
    delete conditions?.type; // The kind of a DITA note.
    if (!this.isOnlyFieldOfCell())
      return [{ type: "para", ...content, conditions, attributes: conditions }];
    const idHolders = this.listIdHolders(findGridCell(draft.model, draft.from.node)!.cell);
    return [createTable([[{ type: "entry", ...content, conditions, idHolders }]])];
  }

  /** Returns the node of the selected line, and the ancestors that show no other text. */
  private listLineHolders(): PageNode[] {
    const { model, fields, from } = this.draft;
    const hasOtherText = ({ id }: PageNode) =>
      fields.some(
        (field) =>
          field.node !== from.node &&
          this.draft.getText(field) !== "" &&
          isInside(model, field.node, id),
      );
    return listPath(model, from.node).filter(
      (node, index) => index === 0 || !(node.isSection || hasOtherText(node)),
    );
  }

  /** A single fragment is pasted inline, so a line break at its start or end needs an empty one. */
  private addLineBreak(copies: CopiedNode[]): CopiedNode[] {
    const { ranges, rectangle } = this.extent;
    const isListCopy =
      copies.length === 1 &&
      !copies[0]!.label &&
      ["steps", "list"].includes(getCopiedRole(copies[0]!));
    const lines = isListCopy ? copies[0]!.children! : copies;
    const isFragment = (line: CopiedNode) => isPlainText(line) && line.isFragment;
    if (rectangle || ranges.some(({ field }) => field === "label")) return copies;
    if (lines.length > 1 || !lines.every(isFragment)) return copies;
    const createBreak = ({ from, to }: FieldRange): CopiedNode[] =>
      from < to ? [] : [{ type: lines[0]?.type ?? "para", text: "", isFragment: true }];
    const children = [...createBreak(ranges[0]!), ...lines, ...createBreak(ranges.at(-1)!)];
    return isListCopy ? [{ ...copies[0]!, children }] : children;
  }

  private listIdHolders({ entries }: GridCell): CopiedNode["idHolders"] {
    if (!this.isCut) return undefined;
    return entries
      .map((id) => this.draft.getNode(id))
      .flatMap((entry) => [entry, ...listChildren(this.draft.model, entry).slice(0, 1)])
      .filter(hasXmlId)
      .map(({ id }) => ({ node: id }));
  }

  private copyBlocks(): CopiedNode[] {
    const { draft, extent } = this;
    const path = listPath(
      draft.model,
      findCommonAncestor(draft.model, draft.from.node, draft.to.node).id,
    );
    const root =
      path.findLast((node) => extent.coversBlock(node)) ?? path.find((node) => !isGridPart(node))!;
    const copies = this.copyNode(root.type === "tgroup" ? draft.getNode(root.parent!) : root);
    // Lines from inside one warning or cell are only text.
    const isFrame = holdsText(getRole(root)) && !isItem(root) && !extent.coversBlock(root);
    if (getRole(path[0]!) === "entry") return this.copyNode(path[0]!).flatMap(unwrapNode);
    // So are the paragraphs of an imported step, from within the first on.
    const lines = isItem(root) && !copies[0]?.text ? (copies[0]?.children ?? []) : [];
    const startsInLine = extent.ranges[0]!.from > 0;
    if (
      startsInLine &&
      lines.length > 0 &&
      lines.every((line) => isPlainText(line) && getCopiedRole(line) === "paragraph")
    )
      return unwrapEntry(copies[0]!);
    return isFrame ? copies.flatMap(unwrapNode) : copies;
  }

  private isOnlyFieldOfCell(): boolean {
    const { model, fields, from } = this.draft;
    const entries = findGridCell(model, from.node)?.cell.entries ?? [];
    return (
      fields.filter(({ node }) => entries.some((id) => isInside(model, node, id))).length === 1
    );
  }

  private copyNode(node: PageNode): CopiedNode[] {
    const { model } = this.draft;
    if (this.isTitleMarkup(node)) return [copySubtree(node, [...model.nodes.values()])];
    if (!this.extent.touchesNode(node.id)) return [];
    const role = getRole(node);
    const label = this.copyField(node, "label").text;
    const children = listChildren(model, node).flatMap((child) =>
      role === "table" && isGridPart(child) ? [] : this.copyNode(child),
    );
    const copy: CopiedNode = {
      type: node.type,
      attributes: copyAttributes(node),
      conditions: node.presentation?.reused ? {} : readConditions([node]),
      label,
      ...this.copyField(node, "text"),
      children,
      sectionDepth: node.isSection ? getDepth(model, node.id) : undefined,
    };
    if (role === "table") this.addRows(copy, readGrid(model, node));
    if (this.extent.coversBlock(node)) return [{ ...copy, original: { node: node.id } }];
    if (isListCell(model, node) && !copy.isFragment) return [copy];
    if (!label && !copy.text && children.length === 0) return [];
    const holdsOnlyItems =
      isItem(node) && !copy.text && children.every((child) => getCopiedRole(child) === "item");
    const isKept =
      label !== "" || role === "table" || isList(node) || (holdsText(role) && !holdsOnlyItems);
    return isKept ? [copy] : unwrapNode(copy);
  }

  /** Whether `node` holds the markup of a title that is copied with all of its block. */
  private isTitleMarkup(node: PageNode): boolean {
    const { model } = this.draft;
    const holdsTitle = (other: PageNode): boolean =>
      "keel-label" in other.attributes || listChildren(model, other).some(holdsTitle);
    return getRole(node) === "hidden" && this.extent.coversNode(node.parent!) && holdsTitle(node);
  }

  private copyField(node: PageNode, field: "label" | "text") {
    const { from = 0, to = 0 } = this.extent.findRange(node.id, field) ?? {};
    const marks = field === "text" ? sliceMarks(node.marks, from, to) : [];
    const targets = marks.map((mark) => findMarkPresentation(mark)?.link?.node ?? null);
    return {
      text: node[field].slice(from, to),
      marks: copyMarks(node, marks),
      targets,
      isFragment: to - from < node[field].length,
    };
  }

  /** Adds the rectangle around the selected cells. Its other slots become empty fragments. */
  private addRows(copy: CopiedNode, grid: Grid): void {
    const cells = grid.cells.filter(({ entries }) =>
      entries.some((id) => this.extent.touchesNode(id)),
    );
    if (cells.length === 0) return;
    const bounds = computeBounds(cells);
    const { type } = this.draft.getNode(cells[0]!.entries[0]!);
    const slots = Array.from({ length: bounds.rowSpan }, () =>
      Array<CopiedNode | null>(bounds.columnSpan).fill({ type, isFragment: true }),
    );
    for (const cell of cells) {
      const [rowIndex, columnIndex] = [
        cell.rowIndex - bounds.rowIndex,
        cell.columnIndex - bounds.columnIndex,
      ];
      for (const row of slots.slice(rowIndex, rowIndex + cell.rowSpan))
        row.fill(null, columnIndex, columnIndex + cell.columnSpan);
      slots[rowIndex]![columnIndex] = this.copyCell(grid, { ...cell, columnIndex });
    }
    const parts = this.copyColumns(grid, bounds.columnIndex, bounds.columnSpan);
    const groups = new Map([[grid.table.id, parts]]);
    slots.forEach((entries, index) => {
      const row = grid.rows[bounds.rowIndex + index]!;
      const group = this.draft.getNode(row.parent!);
      if (!groups.has(group.id)) {
        groups.set(group.id, []);
        parts.push({
          type: group.type,
          attributes: copyAttributes(group),
          children: groups.get(group.id),
        });
      }
      const children = entries.filter((entry) => entry !== null);
      groups.get(group.id)!.push({ type: row.type, attributes: copyAttributes(row), children });
    });
    copy.children!.unshift(...parts);
    if ("cols" in grid.table.attributes) copy.attributes!.cols = String(bounds.columnSpan);
  }

  private copyCell({ table }: Grid, cell: GridCell): CopiedNode {
    const entries = cell.entries.map((id) => this.draft.getNode(id));
    const [first = { type: entries[0]!.type }, ...others] = entries.flatMap((entry) =>
      this.copyNode(entry),
    );
    return {
      ...first,
      reusedText: entries[0]!.presentation?.reused?.map(formatReused).join("").trim(),
      conditions: readCellConditions(this.draft, table, cell),
      idHolders: this.listIdHolders(cell),
      isFragment: !this.extent.coversNode(entries[0]!.id),
      attributes: {
        ...copyAttributes(entries[0]!),
        ...(table.columns && createSpanAttributes(cell)),
      },
      children: [...(first.children ?? []), ...others.flatMap(unwrapNode)],
    };
  }

  private copyColumns({ table, cells }: Grid, start: number, count: number): CopiedNode[] {
    const colspecs = listChildren(this.draft.model, table).filter(({ type }) => type === "colspec");
    if (colspecs.length === 0 && cells.every(({ columnSpan }) => columnSpan === 1)) return [];
    return (table.columns ?? []).slice(start, start + count).map(({ id }, columnIndex) => {
      // The id of an original column is its number.
      const colspec = colspecs.find(
        ({ attributes }, index) => (attributes.colnum ?? String(index + 1)) === id,
      );
      const attributes = {
        ...(colspec && copyAttributes(colspec)),
        colname: getColumnName(columnIndex),
      };
      return { type: "colspec", attributes };
    });
  }
}

function formatReused(node: HtmlNode): string {
  if (typeof node === "string") return node;
  const [tag, , ...children] = node;
  const text = children.map(formatReused).join("");
  if (tag === "sup" || tag === "sub")
    return formatScript(text, tag === "sup" ? "superscript" : "subscript");
  return ["p", "div", "li"].includes(tag) ? `${text} ` : text;
}

/** Returns the conditions of `cell`, and of its row and row group in `table`. */
export function readCellConditions(
  { model }: Draft,
  table: PageNode,
  cell: GridCell,
): Attributes | undefined {
  const path = listPath(model, cell.entries[0]!);
  const tableIndex = path.findIndex(({ id }) => id === table.id);
  return readConditions(path.slice(0, tableIndex));
}

function copyMarks(node: PageNode, marks = node.marks): PageNode["marks"] {
  return marks.map((mark) => {
    const copy = { ...mark, attributes: bindScope(node, mark) };
    const presentation = findMarkPresentation(mark);
    if (presentation) setMarkPresentation(copy, presentation);
    return copy;
  });
}
