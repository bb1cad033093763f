/** Moving between cells, and row, column and span commands. The peer plans the latter. */
import type { NewNode, NodeId } from "../../api/types";
import { createTextPosition, isSameField, type Position } from "../model/anchors";
import {
  computeBounds,
  findGridCell,
  hasReusedRow,
  readGrid,
  type Grid,
  type GridCell,
} from "../model/grid";
import {
  findTable,
  getParent,
  isInside,
  listChildren,
  listPath,
  listRows,
} from "../model/page-model";
import type { Cell, PageModel, PageNode } from "../model/page-model";
import { isLoaded } from "../sync/base-version";
import { getRole } from "../model/vocabulary";
import type { LocalNode, TableCommand } from "../sync/intents";
import type { Command, Draft } from "./draft";
import { requireLoadedSelection, requireRows } from "./loaded-range";

export interface CellLocation {
  table: PageNode;
  row: PageNode;
  cell: Cell;
}

export function findCell(model: PageModel, id: NodeId): CellLocation | undefined {
  const path = listPath(model, id);
  const row = path.find((node) => node.cells);
  const entry = row && path[path.indexOf(row) - 1];
  const cell = entry && row.cells!.find(({ entries }) => entries.includes(entry.id));
  const table = cell && findTable(model, row.id);
  return table && { table, row, cell };
}

/** Tab and Shift+Tab. Tab in the last cell adds a row. */
export function moveToNextCell(draft: Draft, direction: -1 | 1): boolean {
  const { grid, cell } = findGridCell(draft.model, draft.node.id) ?? {};
  if (!grid) return false;
  const cells = grid.cells.filter((other) => isEditable(draft.model, grid, other));
  const next = cells[cells.indexOf(cell!) + direction];
  const rowIndex = next?.rowIndex ?? (direction < 0 ? -1 : grid.rows.length);
  if (!requireRows(draft, grid, cell!.rowIndex, rowIndex)) return true;
  if (next) selectCell(draft, next);
  else if (direction > 0) moveToNewRow(draft, grid, 0);
  return true;
}

function isEditable(model: PageModel, grid: Grid, cell: GridCell): boolean {
  return !hasReusedRow(model, grid, { ...cell, rowSpan: 1 });
}

/** Whether Enter goes to the cell below. An imported cell may hold its value in one paragraph. */
export function isCellValue(draft: Draft): boolean {
  const { node, model } = draft;
  const parent = getParent(model, node);
  if (getRole(node) === "entry") return true;
  if (!parent || getRole(parent) !== "entry" || getRole(node) !== "paragraph") return false;
  const fields = draft.fields.filter((field) => isInside(model, field.node, parent.id));
  const last = fields.at(-1)!;
  const isCellSelected =
    isSameField(draft.from, fields[0]!) &&
    draft.from.offset === 0 &&
    isSameField(draft.to, last) &&
    draft.to.offset === draft.getText(last).length;
  return fields.length === 1 || isCellSelected || draft.getExtent().rectangle !== undefined;
}

/** Enter in a cell. In the last row it adds a row. */
export const moveToCellBelow: Command = (draft) => {
  const { grid, cell } = findGridCell(draft.model, draft.node.id) ?? {};
  if (!grid || !cell) return;
  const below = grid.cells
    .filter((other) => isEditable(draft.model, grid, other))
    .find(
      ({ rowIndex, columnIndex, columnSpan }) =>
        rowIndex > cell.rowIndex &&
        columnIndex <= cell.columnIndex &&
        cell.columnIndex < columnIndex + columnSpan,
    );
  if (!requireRows(draft, grid, cell.rowIndex, below?.rowIndex ?? grid.rows.length)) return;
  if (below) selectCell(draft, below);
  else moveToNewRow(draft, grid, cell.columnIndex);
};

/** Returns where an arrow leads from `head` at a cell's edge; browsers would go to the next column. */
export function findVerticalTarget(
  draft: Draft,
  head: Position,
  direction: -1 | 1,
): Position | undefined {
  const location = findCell(draft.model, head.node);
  const next = draft.fields[draft.indexOf(head) + direction];
  if (!location || (next && findCell(draft.model, next.node)?.cell === location.cell))
    return undefined;
  const cell = findCellInColumn(draft, location, direction);
  if (!cell) return undefined;
  const grid = readGrid(draft.model, location.table);
  const findRowIndex = (other: Cell) => grid.rows.findIndex(({ cells }) => cells?.includes(other));
  const isLoaded = requireRows(draft, grid, findRowIndex(location.cell), findRowIndex(cell));
  return isLoaded ? findCellEnd(draft, cell) : head;
}

/** Selects the content of `cell`, so that a new value replaces the old one. */
function selectCell(draft: Draft, cell: Cell): void {
  draft.setCaret(findCellEnd(draft, cell));
  const first = draft.fields.find(({ node }) => isInside(draft.model, node, cell.entries[0]!));
  if (first) draft.from = { node: first.node, field: first.field, offset: 0 };
}

/** Adds a row after `row`, which must be the last of the whole table. */
export function appendRow(draft: Draft, table: PageNode, row: PageNode): LocalNode {
  const group = getParent(draft.model, row)!;
  if (!table.columns) {
    const content = { type: row.type, children: createSimpleEntries(draft, table) };
    return draft.insertNode(group.id, row.id, content);
  }
  const entries = table.columns.map((column) => {
    return { type: "entry", attributes: column.entryAttributes };
  });
  const content = { type: "row", children: entries };
  if (group.type !== "thead") return draft.insertNode(group.id, row.id, content);
  const body = listChildren(draft.model, table).find(({ type }) => type === "tbody") ?? table;
  return draft.insertNode(body.id, undefined, content);
}

type Plan = (cell: Cell) => Omit<TableCommand, "row" | "column">;

const TABLE_PLANS = {
  insertRowAbove: () => ({ command: "insertRow", offset: 0 }),
  insertRowBelow: (cell) => ({ command: "insertRow", offset: cell.rowSpan }),
  insertColumnLeft: () => ({ command: "insertColumn", offset: 0 }),
  insertColumnRight: (cell) => ({ command: "insertColumn", offset: cell.columnSpan }),
  moveColumnLeft: ({ columnSpan }) => ({ command: "moveColumn", offset: -1, columnSpan }),
  moveColumnRight: ({ columnSpan }) => ({ command: "moveColumn", offset: 1, columnSpan }),
  mergeRight: ({ rowSpan, columnSpan }) => {
    return { command: "setSpans", rowSpan, columnSpan: columnSpan + 1 };
  },
  mergeDown: ({ rowSpan, columnSpan }) => {
    return { command: "setSpans", rowSpan: rowSpan + 1, columnSpan };
  },
  splitCell: () => ({ command: "setSpans", rowSpan: 1, columnSpan: 1 }),
} satisfies Record<string, Plan>;

export type TableAction = keyof typeof TABLE_PLANS | "deleteRow" | "deleteColumn";

export function canRunTableAction(model: PageModel, location: CellLocation, action: TableAction) {
  const { table, row, cell } = location;
  const columnCount = table.columns!.length;
  const siblings = getParent(model, row)!.children;
  const conditions: Partial<Record<TableAction, boolean>> = {
    deleteRow: listRows(model, table).length > 1,
    deleteColumn: columnCount > 1,
    moveColumnLeft: cell.columnIndex > 0,
    moveColumnRight: cell.columnIndex + cell.columnSpan < columnCount,
    mergeRight: cell.columnIndex + cell.columnSpan < columnCount,
    mergeDown: siblings.indexOf(row.id) + cell.rowSpan < siblings.length,
    splitCell: cell.rowSpan > 1 || cell.columnSpan > 1,
  };
  return conditions[action] ?? true;
}

export function runTableAction(draft: Draft, action: TableAction): void {
  const location = findCell(draft.model, draft.node.id);
  if (!location || !canRunTableAction(draft.model, location, action)) return;
  if (action === "deleteRow" || action === "deleteColumn")
    return deleteLines(draft, action, location.cell.entries[0]!);
  const { table, row, cell } = location;
  const plan: ReturnType<Plan> = TABLE_PLANS[action](cell);
  if (plan.command === "setSpans") {
    draft.setCaret({ ...draft.from, node: draft.createEntry(draft.from.node) });
    const rows = listRows(draft.model, table);
    const endRow = rows[rows.findIndex(({ id }) => id === row.id) + plan.rowSpan! - 1];
    const endColumn = table.columns![cell.columnIndex + plan.columnSpan! - 1]!;
    if (endRow) plan.end = { row: endRow.id, column: endColumn.id };
  }
  const command = { ...plan, row: row.id, column: table.columns![cell.columnIndex]!.id };
  addTableCommand(draft, table, command);
}

/** A column command applies to each `tgroup` that is read under the same headings as `table`. */
function addTableCommand(
  draft: Draft,
  table: PageNode,
  command: TableCommand,
  baseVersion?: string,
): void {
  const groups = command.command.endsWith("Column") ? listAlignedGroups(draft.model, table) : [];
  const columnIndex = table.columns!.findIndex(({ id }) => id === command.column);
  // The peer would refuse the move, or lengthen it, only in the group with the merged cell.
  const hasMergedCell = (group: PageNode) =>
    readGrid(draft.model, group).cells.some(
      (cell) =>
        cell.columnSpan > 1 &&
        [columnIndex, columnIndex + command.offset!].some(
          (index) => cell.columnIndex <= index && index < cell.columnIndex + cell.columnSpan,
        ),
    );
  if (
    command.command === "moveColumn" &&
    groups.length > 0 &&
    [table, ...groups].some(hasMergedCell)
  ) {
    draft.refusal = "That move would change a merged cell. Split it first.";
    return;
  }
  const otherTables = groups.flatMap((group) => {
    const row = listRows(draft.model, group)[0]?.id;
    return row ? { table: group.id, row, column: group.columns![columnIndex]!.id } : [];
  });
  draft.addChange({
    kind: "table",
    table: table.id,
    command: { ...command, otherTables },
    baseVersion,
  });
}

/** A `tgroup` without headings continues the previous one, if that has as many columns. */
function listAlignedGroups(model: PageModel, table: PageNode): PageNode[] {
  if (table.type !== "tgroup") return [];
  const sequences: PageNode[][] = [];
  const hasHeadings = (group: PageNode) =>
    listChildren(model, group).some(({ type }) => type === "thead");
  for (const group of listChildren(model, getParent(model, table)!).filter(
    ({ columns }) => columns,
  )) {
    const first = sequences.at(-1)?.[0];
    const continues =
      first &&
      hasHeadings(first) &&
      !hasHeadings(group) &&
      first.columns!.length === group.columns!.length;
    if (continues) sequences.at(-1)!.push(group);
    else sequences.push([group]);
  }
  return sequences
    .find((groups) => groups.some(({ id }) => id === table.id))!
    .filter(({ id }) => id !== table.id);
}

/** Deletes each row, or each column, in which a selected cell starts. */
function deleteLines(draft: Draft, name: "deleteRow" | "deleteColumn", entry: NodeId): void {
  const { grid, cell } = findGridCell(draft.model, entry)!;
  const { rectangle } = draft.getExtent();
  const [axis, crossAxis] =
    name === "deleteRow"
      ? (["rowIndex", "columnIndex"] as const)
      : (["columnIndex", "rowIndex"] as const);
  const cells = rectangle?.grid.table === grid.table ? rectangle.cells : [cell];
  const lines = new Map(cells.map((selected) => [selected[axis], selected]));
  const others = grid.cells.filter((other) => !lines.has(other[axis]));
  if (others.length === 0) draft.refusal = "That would leave no cell. Use Delete table.";
  if (draft.refusal || !draft.requireChosenSelection()) return;
  if (name === "deleteRow" && !requireLoadedSelection(draft)) return;
  const tables = [grid.table, ...listAlignedGroups(draft.model, grid.table)];
  const isPartlyLoaded = tables.some(({ id }) => !isLoaded(draft.model, id));
  const deletesUnloadedCells = name === "deleteColumn" && isPartlyLoaded;
  const baseVersion = deletesUnloadedCells ? draft.getAnnouncedVersion() : undefined;
  if (deletesUnloadedCells && baseVersion === undefined) {
    draft.refusal = "Nothing was deleted: the page is still loading. Try again.";
    return;
  }
  // The caret leaves first, or the page would report that its cell was deleted.
  const aligned = others.filter((other) => other[crossAxis] === cell[crossAxis]);
  draft.setCaret(
    findCellEnd(
      draft,
      aligned.find((other) => other[axis] > cell[axis]) ?? aligned.at(-1) ?? others[0]!,
    ),
  );
  for (const { rowIndex, columnIndex } of lines.values()) {
    const command = {
      command: name,
      row: grid.rows[rowIndex]!.id,
      column: grid.table.columns![columnIndex]!.id,
    };
    addTableCommand(draft, grid.table, command, baseVersion);
  }
}

function moveToNewRow(draft: Draft, { table, rows }: Grid, columnIndex: number): void {
  const row = appendRow(draft, table, rows.at(-1)!);
  draft.setCaret(createTextPosition(row.children[columnIndex]!.id, 0));
}

/** Returns the entries for a new row of a table that is not in the CALS model. */
function createSimpleEntries(draft: Draft, table: PageNode): NewNode[] {
  const { cells } = readGrid(draft.model, table);
  return Array.from({ length: computeBounds(cells).columnSpan }, (_, index) => {
    const above = cells.findLast(({ columnIndex }) => columnIndex === index) ?? cells.at(-1)!;
    return { type: draft.getNode(above.entries[0]!).type };
  });
}

function findCellInColumn(draft: Draft, { table, row, cell }: CellLocation, direction: -1 | 1) {
  const rows = listRows(draft.model, table);
  const index = rows.indexOf(row);
  const candidates = direction > 0 ? rows.slice(index + 1) : rows.slice(0, index).reverse();
  return candidates
    .flatMap((other) => other.cells!)
    .find(({ columnIndex, columnSpan }) => {
      return columnIndex <= cell.columnIndex && cell.columnIndex < columnIndex + columnSpan;
    });
}

function findCellEnd(draft: Draft, { entries }: Cell): Position {
  let node = draft.getNode(entries.at(-1)!);
  while (node.children.length > 0) node = draft.getNode(node.children.at(-1)!);
  return createTextPosition(node.id, node.text.length);
}
