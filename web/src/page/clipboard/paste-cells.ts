/** Pasting into a table, as a spreadsheet does: each value keeps its row and column offset. */
import { deleteSelection } from "../commands/delete-selection";
import type { Draft } from "../commands/draft";
import { appendRow } from "../commands/table-commands";
import { insertText } from "../commands/text-commands";
import { replaceWithinValue } from "../commands/value-marks";
import { REUSE_ATTRIBUTES } from "../model/attributes";
import {
  computeBounds,
  findGridCell,
  findOmittedEntryType,
  formatSlot,
  hasReusedRow,
  hasUnloadedRows,
  indexSlots,
  layOutEntries,
  readGrid,
} from "../model/grid";
import type { Area, Grid, GridCell } from "../model/grid";
import { isInside, isOnPage, listChildren } from "../model/page-model";
import { hasConditions } from "../model/presentation";
import { getRole } from "../model/vocabulary";
import { listEmptiedIdHolders, moveCellIds, UNMOVED_ID_NOTICE } from "./cell-ids";
import { isPlainText, toNewNode, unwrapEntry, unwrapNode, type CopiedNode } from "./content";
import { readCellConditions } from "./copy";

/** A whole number or code with an optional unit: 25, 1 500, M16 or 2.5 bar, but not "25–" or "M16x". */
const VALUE = /^\S*\p{N}(\s\d{3})*(?!\s?x$)(\s?[\p{L}°%"″]\S*)?$/u;
/** What follows the first number of "20 ±2", "1 1/2", "20 +1/-2" or "20 – 25". */
const NUMBER_SUFFIX = /(?<=\p{N})(\s?[±+−–-]\s?[\d.,]+(\/[−-][\d.,]+)?|\s\d+\/\d+|\s\p{No})+/gu;

const isValue = (text = "") => VALUE.test(text.replace(NUMBER_SUFFIX, ""));

/** Whether `nodes` are one value, as a spreadsheet copies a cell, and the caret's cell has another. */
export function wouldFuseCellValues(draft: Draft, nodes: CopiedNode[]): boolean {
  const entry = findGridCell(draft.model, draft.from.node)?.cell.entries[0];
  return (
    entry !== undefined &&
    draft.isCollapsed &&
    nodes.length === 1 &&
    isPlainText(nodes[0]!) &&
    isValue(draft.from.offset === 0 ? nodes[0]!.text?.trimStart() : nodes[0]!.text?.trimEnd()) &&
    isValue(
      draft.from.offset < draft.node.text.length ? draft.node.text.trimEnd() : draft.node.text,
    ) &&
    draft.fields.filter(({ node }) => isInside(draft.model, node, entry)).length === 1
  );
}

/** Whether the caret is on an empty line of a cell that has other lines. */
export function isOnEmptyCellLine(draft: Draft): boolean {
  if (!draft.isCollapsed || draft.node.text !== "") return false;
  const entries = findGridCell(draft.model, draft.from.node)?.cell.entries ?? [];
  return draft.fields.some(
    ({ node }) =>
      node !== draft.node.id && entries.some((entry) => isInside(draft.model, node, entry)),
  );
}

/** Whether the selection is at an end of a cell's only line, and so divides no text. */
export function isAtCellEdge(draft: Draft): boolean {
  const { from, to, model } = draft;
  const entry = findGridCell(model, from.node)?.cell.entries[0];
  const isAtEdge = (end: typeof from) =>
    end.offset === 0 || end.offset === draft.getText(end).length;
  return (
    entry !== undefined &&
    isAtEdge(from) &&
    isAtEdge(to) &&
    draft.fields.filter(({ node }) => isInside(model, node, entry)).length === 1
  );
}

/** Overwrites the cells from the start of the selection on, and adds rows as needed. */
export function pasteCells(draft: Draft, rows: CopiedNode[][]): void {
  const { rectangle } = draft.getExtent();
  const { grid, cell } = findGridCell(draft.model, draft.from.node)!;
  const corner = computeBounds(rectangle?.grid.table === grid.table ? rectangle.cells : [cell]);
  const isSingle = rows.flat().length === 1;
  // A copy that starts in mid-row has slots that were not selected. They overwrite nothing.
  const copies = layOutEntries(rows).filter(
    ({ entry }) => !entry.isFragment || unwrapNode(entry).length > 0,
  );
  const hasWholeRows =
    rows[0]?.[0]?.isFragment &&
    computeBounds(layOutEntries(rows)).columnSpan === computeBounds(grid.cells).columnSpan;
  const values = copies.map(({ entry, ...area }) => ({
    ...area,
    rowIndex: corner.rowIndex + area.rowIndex,
    columnIndex: (hasWholeRows ? 0 : corner.columnIndex) + area.columnIndex,
    ...(isSingle && { rowSpan: 1, columnSpan: 1 }),
    entry,
  }));
  if (values.length === 0) return;
  draft.refusal = findObstacle(draft, grid, values);
  const idHolders = new Map(
    values.map((value) => [value, listEmptiedIdHolders(draft, value.entry)]),
  );
  if (draft.refusal || !deleteSelection(draft, "replace")) return;
  for (const value of listValuesWithoutCell(grid, values)) {
    const type = findOmittedEntryType(draft.model, grid, value)!;
    draft.insertNode(grid.rows[value.rowIndex]!.id, undefined, { type });
  }
  let last = grid.rows.at(-1)!;
  for (let count = grid.rows.length; count < corner.rowIndex + rows.length; count++) {
    last = draft.getNode(appendRow(draft, grid.table, last).id);
  }
  const [slots, caret] = [indexSlots(values), draft.from];
  let hasLostSpan = false;
  for (const target of readGrid(draft.model, draft.getNode(grid.table.id)).cells) {
    const value = slots.get(formatSlot(target));
    if (!value) continue;
    const isMerged = value.rowSpan > 1 || value.columnSpan > 1;
    if (isMerged && (value.rowSpan !== target.rowSpan || value.columnSpan !== target.columnSpan)) {
      hasLostSpan = true;
    }
    const inherited = readCellConditions(draft, grid.table, target);
    const blocks =
      formatSlot(value) === formatSlot(target) ? unwrapEntry(value.entry, inherited) : [];
    if (blocks.length === 1 && blocks[0]!.isFragment && formatSlot(target) === formatSlot(cell)) {
      draft.setCaret(caret);
      insertText(draft, blocks[0]!.text!, blocks[0]!.marks);
    } else {
      setCellContent(draft, target, blocks);
    }
  }
  const targets = indexSlots(readGrid(draft.model, draft.getNode(grid.table.id)).cells);
  const moves = [...idHolders].flatMap(([value, sources]) => {
    const target = targets.get(formatSlot(value));
    return target ? sources.map((source) => ({ source, target })) : [];
  });
  moveCellIds(draft, moves);
  const isOffPage = ({ node }: { node: string }) => !isOnPage(draft.model, node);
  if (values.some(({ entry }) => entry.idHolders?.some(isOffPage)))
    draft.refusal ??= UNMOVED_ID_NOTICE;
  if (hasLostSpan) {
    draft.refusal ??= "Merged cells were pasted as single cells. Use Merge right or Merge down.";
  }
}

type PastedValue = Area & { entry: CopiedNode };

const hasContent = ({ entry }: PastedValue) => unwrapNode(entry).length > 0;

/** A row of a table other than CALS can omit entries. */
function listValuesWithoutCell(grid: Grid, values: PastedValue[]): PastedValue[] {
  const targets = indexSlots(grid.cells);
  return values.filter(
    (value) =>
      hasContent(value) && value.rowIndex < grid.rows.length && !targets.has(formatSlot(value)),
  );
}

function findObstacle(draft: Draft, grid: Grid, values: PastedValue[]): string | undefined {
  const [pasted, existing] = [computeBounds(values), computeBounds(grid.cells)];
  if (pasted.columnIndex + pasted.columnSpan > existing.columnSpan) {
    return `Nothing was pasted: ${pasted.columnSpan} columns do not fit from this cell on.`;
  }
  const lastIndex = pasted.rowIndex + pasted.rowSpan - 1;
  if (hasUnloadedRows(draft.model, grid, pasted.rowIndex, lastIndex)) {
    return "Nothing was pasted: that reaches beyond the loaded rows. Paste at most one screen of rows at a time.";
  }
  if (lastIndex >= grid.rows.length && !grid.table.columns) {
    return `Nothing was pasted: this table takes at most ${grid.rows.length - pasted.rowIndex} rows here at a time.`;
  }
  if (hasReusedRow(draft.model, grid, pasted)) {
    return "Nothing was pasted: a reused row is in the way. Click it to edit it where it is written.";
  }
  const targets = indexSlots(grid.cells);
  const isCovered = (value: Area) =>
    formatSlot(targets.get(formatSlot(value)) ?? value) !== formatSlot(value);
  if (values.filter(hasContent).some(isCovered)) {
    return "Nothing was pasted: a merged cell is in the way. Split it first.";
  }
  if (
    listValuesWithoutCell(grid, values).some(
      (value) => !findOmittedEntryType(draft.model, grid, value),
    )
  ) {
    return "Nothing was pasted: a row of this table has no cell for one of the values.";
  }
}

function setCellContent(draft: Draft, { entries }: GridCell, blocks: CopiedNode[]): void {
  const [entry, ...others] = entries.map((id) => draft.getNode(id));
  const children = listChildren(draft.model, entry!);
  // An imported cell holds its text in a paragraph.
  const host =
    !entry!.text &&
    children[0] &&
    getRole(children[0]) === "paragraph" &&
    children[0].children.length === 0 &&
    !hasConditions(children[0].presentation)
      ? children.shift()!
      : entry!;
  for (const { id } of [...children, ...others]) draft.applyOperation({ op: "delete", node: id });
  for (const { id, attributes } of new Set([entry!, host])) {
    for (const name of REUSE_ATTRIBUTES.filter((name) => name in attributes)) {
      draft.applyOperation({ op: "setAttribute", node: id, name, value: null });
    }
  }
  const line = blocks[0] && isPlainText(blocks[0]) && !blocks[0].conditions ? blocks[0] : undefined;
  const range = { node: host.id, field: "text" as const, from: 0, to: host.text.length };
  draft.setCaret(replaceWithinValue(draft, range, line?.text ?? "", line?.marks));
  for (const block of blocks.slice(line ? 1 : 0)) {
    draft.setCaret({ ...draft.from, node: draft.createEntry(draft.from.node) });
    draft.insertNode(host === entry ? draft.from.node : entry!.id, undefined, toNewNode(block));
  }
}
