/** A table as cells with coordinates. Selecting, copying and pasting go by these, not by order. */
import type { Attributes, NodeId } from "../../api/types";
import {
  isSiblingUnloaded,
  listChildren,
  listPath,
  type PageModel,
  type PageNode,
} from "./page-model";
import { getRole } from "./vocabulary";

/** A rectangle of slots. */
export interface Area {
  rowIndex: number;
  columnIndex: number;
  rowSpan: number;
  columnSpan: number;
}

export interface GridCell extends Area {
  entries: NodeId[];
}

export interface Grid {
  table: PageNode;
  /** The rows that are on the page. */
  rows: PageNode[];
  /** Row by row. */
  cells: GridCell[];
}

/** As in HTML. */
const MAX_SPAN = 1000;

/** Returns the innermost table cell around `id`, with its grid. */
export function findGridCell(
  model: PageModel,
  id: NodeId,
): { grid: Grid; cell: GridCell } | undefined {
  const table = listPath(model, id).find((node) => getRole(node) === "table");
  const grid = table && readGrid(model, table);
  const cell = grid && findCellAround(model, grid, id);
  return cell && { grid, cell };
}

export function findCellAround(model: PageModel, grid: Grid, id: NodeId): GridCell | undefined {
  const path = new Set(listPath(model, id).map((node) => node.id));
  return grid.cells.find(({ entries }) => entries.some((entry) => path.has(entry)));
}

/** The peer lays out CALS tables. Others, such as DITA's simple tables, are laid out here. */
export function readGrid(model: PageModel, table: PageNode): Grid {
  const rows = listChildren(model, table)
    .flatMap((child) => (getRole(child) === "rows" ? listChildren(model, child) : child))
    .filter((row) => getRole(row) === "row");
  const cells = table.columns
    ? rows.flatMap(({ cells = [] }, rowIndex) => cells.map((cell) => ({ ...cell, rowIndex })))
    : layOutRows(model, table, rows);
  return { table, rows, cells };
}

/**
 * Whether the table has rows between the indexes `first` and `last` of `rows` that are not on the
 * page. The indexes -1 and `rows.length` stand for the table's edges.
 */
export function hasUnloadedRows(
  model: PageModel,
  { table, rows }: Grid,
  first: number,
  last: number,
): boolean {
  const isAtGap = (row: PageNode, direction: -1 | 1) =>
    isSiblingUnloaded(model, row, direction) ||
    (row.parent !== table.id && isSiblingUnloaded(model, model.nodes.get(row.parent!)!, direction));
  return rows.some(
    (row, index) =>
      (first <= index && index < last && isAtGap(row, 1)) ||
      (first < index && index <= last && isAtGap(row, -1)),
  );
}

/** Returns whether `area` has a row whose cells are written elsewhere, and shown by reference. */
export function hasReusedRow(model: PageModel, { rows }: Grid, area: Area): boolean {
  return rows
    .slice(area.rowIndex, area.rowIndex + area.rowSpan)
    .some((row) => [row, model.nodes.get(row.parent!)].some((node) => node?.presentation?.reused));
}

function layOutRows(model: PageModel, table: PageNode, rows: PageNode[]): GridCell[] {
  const propertyColumns = listPropertyColumns(model, table);
  const columnIndexes = new Map<string | undefined, number>();
  let columnNumber = 0;
  for (const { attributes } of listChildren(model, table).filter(
    ({ type }) => type === "colspec",
  )) {
    columnNumber = Number(attributes.colnum) || columnNumber + 1;
    if (attributes.colname) columnIndexes.set(attributes.colname, columnNumber - 1);
  }
  const readEntry = (node: PageNode, rowIndex: number) => {
    const { colname, namest = colname, nameend, colspan, morerows, rowspan } = node.attributes;
    const [first = NaN, last = NaN] = [columnIndexes.get(namest), columnIndexes.get(nameend)];
    // A span ends with its group of rows.
    const spannedRows = rows
      .slice(
        rowIndex,
        rowIndex +
          clampSpan(Number(morerows) + 1 || (rowspan === "0" ? MAX_SPAN : Number(rowspan))),
      )
      .filter(({ parent }) => parent === rows[rowIndex]!.parent);
    return {
      id: node.id,
      minColumnIndex: Math.min(first || propertyColumns.indexOf(getPropertyColumn(node)), MAX_SPAN),
      attributes: {
        colspan: String(clampSpan(last - first + 1 || Number(colspan))),
        rowspan: String(spannedRows.length),
      },
    };
  };
  return layOutEntries(
    rows.map((row, rowIndex) =>
      listChildren(model, row)
        .filter((child) => getRole(child) === "entry")
        .map((entry) => readEntry(entry, rowIndex)),
    ),
  ).map(({ entry, ...area }) => ({ ...area, entries: [entry.id] }));
}

function clampSpan(span: number): number {
  return span > 1 ? Math.min(Math.floor(span), MAX_SPAN) : 1;
}

/** In DITA's properties table, the type of an entry names its column, and a row may omit any. */
function listPropertyColumns(model: PageModel, table: PageNode): string[] {
  if (table.type !== "properties") return [];
  const entries = listChildren(model, table).flatMap((row) => listChildren(model, row));
  return ["proptype", "propvalue", "propdesc"].filter((column) =>
    entries.some((entry) => getPropertyColumn(entry) === column),
  );
}

/**
 * Returns the type of an entry that fills `slot` if it is appended to its row. Only the last column
 * qualifies: elsewhere a colleague's concurrent entry would shift it under another heading.
 */
export function findOmittedEntryType(model: PageModel, grid: Grid, slot: Area): string | undefined {
  const slots = indexSlots(grid.cells);
  const getType = (rowIndex: number, columnIndex: number) =>
    model.nodes.get(slots.get(formatSlot({ rowIndex, columnIndex }))?.entries[0] ?? "")?.type;
  const { rowIndex, columnIndex } = slot;
  const types = Array.from({ length: columnIndex }, (_, index) => getType(rowIndex, index));
  if (columnIndex !== computeBounds(grid.cells).columnSpan - 1 || types.includes(undefined))
    return undefined;
  const property = listPropertyColumns(model, grid.table)[columnIndex];
  if (property) return grid.rows[rowIndex]!.type === "prophead" ? `${property}hd` : property;
  const similarIndex = grid.rows.findLastIndex(
    (_, index) => getType(index, columnIndex - 1) === types.at(-1) && getType(index, columnIndex),
  );
  return getType(similarIndex, columnIndex) ?? types.at(-1);
}

function getPropertyColumn({ type }: PageNode): string {
  return type.replace(/hd$/, "");
}

/** Gives each entry the next free slot of its row. Reads HTML's spans, and those written below. */
export function layOutEntries<Entry extends { attributes?: Attributes; minColumnIndex?: number }>(
  rows: Entry[][],
): (Area & { entry: Entry })[] {
  const firstFreeRows: number[] = [];
  return rows.flatMap((entries, rowIndex) => {
    let nextIndex = 0;
    return entries.map((entry) => {
      nextIndex = Math.max(nextIndex, entry.minColumnIndex ?? 0);
      while ((firstFreeRows[nextIndex] ?? 0) > rowIndex) nextIndex++;
      const { morerows, rowspan, colspan, namest = "", nameend = "" } = entry.attributes ?? {};
      const rowSpan = Math.min(
        Number(morerows) + 1 || Number(rowspan) || 1,
        rows.length - rowIndex,
      );
      const columnSpan =
        Number(colspan) || Number(nameend.slice(1)) - Number(namest.slice(1)) + 1 || 1;
      const columnIndex = nextIndex;
      while (nextIndex < columnIndex + columnSpan) firstFreeRows[nextIndex++] = rowIndex + rowSpan;
      return { rowIndex, columnIndex, rowSpan, columnSpan, entry };
    });
  });
}

export function getColumnName(columnIndex: number): string {
  return `c${columnIndex + 1}`;
}

/** Returns the attributes of a CALS entry, for columns that are named by `getColumnName`. */
export function createSpanAttributes({ columnIndex, rowSpan, columnSpan }: Area): Attributes {
  const [namest, nameend] = [
    getColumnName(columnIndex),
    getColumnName(columnIndex + columnSpan - 1),
  ];
  return {
    ...(rowSpan > 1 && { morerows: String(rowSpan - 1) }),
    ...(columnSpan > 1 && { namest, nameend }),
  };
}

/** Returns the smallest area around `areas`, which must not be empty. */
export function computeBounds(areas: readonly Area[]): Area {
  return areas.reduce((first, second) => {
    const rowIndex = Math.min(first.rowIndex, second.rowIndex);
    const columnIndex = Math.min(first.columnIndex, second.columnIndex);
    const rowEnd = Math.max(first.rowIndex + first.rowSpan, second.rowIndex + second.rowSpan);
    const columnEnd = Math.max(
      first.columnIndex + first.columnSpan,
      second.columnIndex + second.columnSpan,
    );
    return {
      rowIndex,
      columnIndex,
      rowSpan: rowEnd - rowIndex,
      columnSpan: columnEnd - columnIndex,
    };
  });
}

export function containsArea(outer: Area, inner: Area): boolean {
  const { rowSpan, columnSpan } = computeBounds([outer, inner]);
  return rowSpan === outer.rowSpan && columnSpan === outer.columnSpan;
}

export function formatSlot({
  rowIndex,
  columnIndex,
}: Pick<Area, "rowIndex" | "columnIndex">): string {
  return `${rowIndex}:${columnIndex}`;
}

/** Maps each slot to the one of `areas` that covers it. */
export function indexSlots<Value extends Area>(areas: Value[]): Map<string, Value> {
  const slots = new Map<string, Value>();
  for (const area of areas) {
    for (let rowIndex = area.rowIndex; rowIndex < area.rowIndex + area.rowSpan; rowIndex++) {
      for (let offset = 0; offset < area.columnSpan; offset++) {
        slots.set(formatSlot({ rowIndex, columnIndex: area.columnIndex + offset }), area);
      }
    }
  }
  return slots;
}
