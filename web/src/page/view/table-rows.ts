/** Keeps rendered cells in their columns, whatever else a table shows. */
import { Fragment, type Node } from "prosemirror-model";
import type { Cell, PageNode } from "../model/page-model";
import type { DomAttributes } from "./schema";

/** That of a row whose only cell spans the table, and holds a stub. */
export const STUB_ROW_CLASS = "page-stub-row";

export function getRowAttributes({ id, state, presentation }: PageNode): DomAttributes {
  return { "data-node": id, "data-state": state, "data-style": presentation?.style };
}

export function getSpanAttributes({ columnSpan, rowSpan }: Cell): DomAttributes {
  return {
    colspan: columnSpan > 1 ? String(columnSpan) : undefined,
    rowspan: rowSpan > 1 ? String(rowSpan) : undefined,
  };
}

/** Returns `row` with `blocks` at the start of its first cell, which must exist. */
export function prependToRow(row: Node, blocks: Node[]): Node {
  if (blocks.length === 0) return row;
  const cell = row.firstChild!;
  const content = Fragment.fromArray(blocks).append(cell.content);
  return row.copy(row.content.replaceChild(0, cell.copy(content)));
}

/** A row span does not count stub rows, so the stubs within one go into the next row's first cell. */
export function embedSpannedStubs(rows: Node[]): Node[] {
  const result: Node[] = [];
  const pending: Node[] = [];
  let spannedRowCount = 0;
  for (const row of rows) {
    if (spannedRowCount > 0 && (row.attrs.dom as DomAttributes).class === STUB_ROW_CLASS) {
      pending.push(row);
      continue;
    }
    const embedded = row.childCount > 0 ? pending.splice(0) : [];
    result.push(
      prependToRow(
        row,
        embedded.map((stubRow) => stubRow.firstChild!.firstChild!),
      ),
    );
    const spans = row.children.map(({ attrs }) =>
      Number((attrs.dom as DomAttributes).rowspan ?? 1),
    );
    spannedRowCount = Math.max(spannedRowCount, ...spans) - 1;
  }
  return [...result, ...pending];
}
