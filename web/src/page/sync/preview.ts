/**
 * Shows unconfirmed intents on top of the peer's state. This is only a prediction: the peer's
 * result replaces it once the edit is saved.
 */
import type { Mark, NodeId } from "../../api/types";
import {
  findCharacters,
  resolveAnchor,
  resolveInsertionPoint,
  createTextPosition,
} from "../model/anchors";
import type { NodeRange, Position } from "../model/anchors";
import { computeBounds, readGrid } from "../model/grid";
import {
  addPlaceholder,
  createEmptyNode,
  findTable,
  getSiblingId,
  isPlaceholder,
} from "../model/page-model";
import type { Cell, Column, PageModel, PageNode } from "../model/page-model";
import { sliceRuns, type Run, type TextRange } from "../model/runs";
import { getRole, hasSameMarkup } from "../model/vocabulary";
import type { Intent, LocalNode, NodeOperation } from "./intents";

type Splice = Extract<Intent, { kind: "splice" }>;

export function previewIntents(confirmed: PageModel, intents: readonly Intent[]): PageModel {
  const model = { ...confirmed, nodes: new Map(confirmed.nodes) };
  for (const intent of intents) applyIntent(model, intent);
  return model;
}

/** Changes the map of `model`; the nodes in it are replaced, never changed. */
export function applyIntent(model: PageModel, intent: Intent): void {
  switch (intent.kind) {
    case "splice": {
      const { position, removed } = locateSplice(model, intent);
      if (!position) return;
      const runs = [{ source: intent.source, start: 0, length: intent.text.length }];
      for (const { node, from, to } of removed.toReversed()) {
        replaceText(model, node.id, from, to, "", []);
      }
      replaceText(model, position.node, position.offset, position.offset, intent.text, runs);
      return markInsertion(model, position, intent);
    }
    case "splitText": {
      const position = resolveAnchor(model, intent.anchor);
      return position ? splitText(model, position, intent.id) : undefined;
    }
    case "joinText": {
      const target = resolveAnchor(model, intent.anchor)?.node;
      return target === undefined ? undefined : joinText(model, intent.node, target);
    }
    case "mark":
      for (const { node, from, to } of findMarkRanges(model, intent.runs)) {
        const { type, attributes } = intent;
        const marks = attributes
          ? [...node.marks, { from, to, type, attributes }]
          : node.marks.flatMap((mark) =>
              mark.type === type ? [...clipMark(mark, 0, from), ...clipMark(mark, to)] : [mark],
            );
        updateNode(model, node.id, { marks: sortMarks(marks) });
      }
      return;
    case "insert":
      addSubtree(model, intent.content, intent.parent);
      attachNode(model, intent.content.id, intent.parent, intent.after);
      return addToGrid(model, model.nodes.get(intent.content.id)!);
    case "operation":
      if (intent.subtree) detachNode(model, intent.operation.node);
      for (const node of intent.subtree ?? []) model.nodes.set(node.id, node);
      return applyOperation(model, intent.operation);
    case "undo":
      for (const { node, from, to } of findCharacters(model, intent.removed ?? []).toReversed()) {
        replaceText(model, node.id, from, to, "", []);
      }
      return;
    case "table":
      return; // Only the peer knows the result.
  }
}

function markInsertion(model: PageModel, { node, offset }: Position, splice: Splice): void {
  if (!splice.insertedMarks) return;
  const marks = [...model.nodes.get(node)!.marks];
  const candidates = new Set(marks);
  for (const { from, to, ...markup } of splice.insertedMarks) {
    const mark = { ...markup, from: Math.max(0, offset + from), to: offset + to };
    const getDistance = (other: Mark) =>
      Math.abs(other.from - mark.from) + Math.abs(other.to - mark.to);
    const [extended] = [...(from < 0 || to > splice.text.length ? candidates : [])]
      .filter((other) => hasSameMarkup(other, mark) && other.from < mark.to && mark.from < other.to)
      .sort((a, b) => getDistance(a) - getDistance(b));
    const added = clipMark(mark, offset, offset + splice.text.length)[0]!;
    if (extended) {
      candidates.delete(extended);
      marks[marks.indexOf(extended)] = {
        ...extended,
        from: Math.min(extended.from, added.from),
        to: Math.max(extended.to, added.to),
      };
    } else {
      marks.push(added);
    }
  }
  updateNode(model, node, { marks: sortMarks(marks) });
}

function sortMarks(marks: Mark[]): Mark[] {
  return marks.sort((a, b) => a.from - b.from || b.to - a.to);
}

/** Returns where a splice inserts, and the ranges that it removes. */
export function locateSplice(
  model: PageModel,
  splice: Splice,
): { position: Position | null; removed: NodeRange[] } {
  const removed = findCharacters(model, splice.removed);
  const first = removed[0];
  const position = first
    ? createTextPosition(first.node.id, first.from)
    : resolveInsertionPoint(model, splice.anchor);
  return { position, removed };
}

/** Returns one range for each node that holds some of `runs`, with what others typed between. */
export function findMarkRanges(model: PageModel, runs: Run[]): NodeRange[] {
  const ranges = new Map<NodeId, NodeRange>();
  for (const range of findCharacters(model, runs)) {
    ranges.set(range.node.id, { ...range, from: ranges.get(range.node.id)?.from ?? range.from });
  }
  return [...ranges.values()];
}

/** Returns the marks of the text from `from` to `to`, with offsets relative to `from`. */
export function sliceMarks(marks: readonly Mark[], from: number, to = Infinity): Mark[] {
  return marks
    .flatMap((mark) => clipMark(mark, from, to))
    .map((mark) => ({ ...mark, from: mark.from - from, to: mark.to - from }));
}

function clipMark(mark: Mark, from: number, to = Infinity): Mark[] {
  const clipped = { ...mark, from: Math.max(mark.from, from), to: Math.min(mark.to, to) };
  return clipped.from < clipped.to ? [clipped] : [];
}

function updateNode(model: PageModel, id: NodeId | null, fields: Partial<PageNode>): void {
  const node = id === null ? undefined : model.nodes.get(id);
  if (node) model.nodes.set(node.id, { ...node, ...fields });
}

function replaceText(
  model: PageModel,
  id: NodeId,
  from: number,
  to: number,
  text: string,
  runs: Run[],
): void {
  if (from === to && text === "") return;
  const node = model.nodes.get(id)!;
  const shift = text.length - (to - from);
  const mapRange = <Range extends { from: number; to: number }>(range: Range): Range => ({
    ...range,
    from: range.from < from ? range.from : Math.max(range.from, to) + shift,
    to: range.to <= from ? range.to : Math.max(range.to + shift, from),
  });
  updateNode(model, id, {
    text: node.text.slice(0, from) + text + node.text.slice(to),
    runs: [...sliceRuns(node.runs, 0, from), ...(text ? runs : []), ...sliceRuns(node.runs, to)],
    marks: node.marks.map(mapRange).filter((mark) => mark.from < mark.to),
    conflicts: node.conflicts?.map(mapRange),
  });
}

function splitText(model: PageModel, { node: id, offset }: Position, siblingId: NodeId): void {
  const node = model.nodes.get(id)!;
  const attributes = { ...node.attributes };
  if (attributes.id) attributes["keel-split-from"] = attributes.id;
  model.nodes.set(siblingId, {
    ...createEmptyNode(siblingId, node.parent, node.type, attributes),
    section: node.section,
    text: node.text.slice(offset),
    runs: sliceRuns(node.runs, offset),
    marks: sliceMarks(node.marks, offset),
  });
  replaceText(model, id, offset, node.text.length, "", []);
  if (node.parent !== null) attachNode(model, siblingId, node.parent, id);
}

function joinText(model: PageModel, id: NodeId, targetId: NodeId): void {
  const [node, target] = [model.nodes.get(id), model.nodes.get(targetId)!];
  if (!node || (getSiblingId(model, node, -1) ?? node.parent) !== targetId) return;
  const { length } = target.text;
  const shiftRange = <Range extends TextRange>(range: Range): Range => ({
    ...range,
    from: length + range.from,
    to: length + range.to,
  });
  updateNode(model, targetId, {
    text: target.text + node.text,
    runs: [...target.runs, ...node.runs],
    marks: [...target.marks, ...node.marks.map(shiftRange)],
    joined: [...(target.joined ?? []), id, ...(node.joined ?? [])],
  });
  const after = node.parent === targetId ? id : undefined;
  node.children.forEach((child, index) => {
    attachNode(model, child, targetId, node.children[index - 1] ?? after);
  });
  detachNode(model, id);
  model.nodes.delete(id);
}

function addSubtree(model: PageModel, content: LocalNode, parent: NodeId): void {
  const { id, type, label = "", text = "", marks = [], attributes = {} } = content;
  model.nodes.set(id, {
    ...createEmptyNode(id, parent, type, attributes),
    label,
    text,
    marks,
    // The peer numbers a node's initial text from 1, with the node as the source.
    runs: text ? [{ source: id, start: 1, length: text.length }] : [],
    children: content.children.map((child) => child.id),
    isSection: type === "section" || type === "chapter",
  });
  for (const child of content.children) addSubtree(model, child, id);
  const node = model.nodes.get(id)!;
  if (getRole(node) === "table") layOutTable(model, node);
}

/** Lays out a new CALS table as the peer will. */
function layOutTable(model: PageModel, table: PageNode): void {
  const { rows, cells } = readGrid(model, table);
  if (cells.length === 0 || rows[0]!.type !== "row") return;
  const columns = Array.from({ length: computeBounds(cells).columnSpan }, (_, index) => {
    const id = String(index + 1);
    return { id, isRetained: false, entryAttributes: { "keel-column": id } };
  });
  updateNode(model, table.id, { columns });
  const cellsByRow = rows.map((): Cell[] => []);
  for (const cell of cells) cellsByRow[cell.rowIndex]!.push(cell);
  rows.forEach(({ id }, rowIndex) => updateNode(model, id, { cells: cellsByRow[rowIndex] }));
}

function attachNode(model: PageModel, id: NodeId, parent: NodeId, after?: NodeId | null): void {
  const siblings = model.nodes.get(parent)?.children ?? [];
  const index = after === null ? 0 : siblings.indexOf(after ?? "") + 1 || siblings.length;
  updateNode(model, parent, { children: siblings.toSpliced(index, 0, id) });
  updateNode(model, id, { parent });
}

function detachNode(model: PageModel, id: NodeId): void {
  const parent = model.nodes.get(model.nodes.get(id)?.parent ?? "");
  if (parent) updateNode(model, parent.id, { children: parent.children.filter((c) => c !== id) });
}

/** Lays out a new last row, or a new entry in the cell of its placeholder. */
function addToGrid(model: PageModel, node: PageNode): void {
  const columns = findTable(model, node.id)?.columns;
  if (!columns) return;
  if (node.type === "row") {
    // The columns may have changed since the row was made.
    const cells = columns.map((column, columnIndex) => {
      const id =
        node.children.find((entry) => isInColumn(model.nodes.get(entry)!, column)) ??
        addPlaceholder(model, node.id, column);
      return { columnIndex, columnSpan: 1, rowSpan: 1, entries: [id] };
    });
    updateNode(model, node.id, { cells });
  } else if (node.type === "entry") {
    const index = columns.findIndex((column) => isInColumn(node, column));
    const cells = model.nodes.get(node.parent!)?.cells?.map((cell) => {
      if (cell.columnIndex !== index) return cell;
      return { ...cell, entries: [...cell.entries.filter((id) => !isPlaceholder(id)), node.id] };
    });
    updateNode(model, node.parent, { cells });
  }
}

/** Takes an entry out of the cells of its row, unless that row is `newParent`. */
function removeFromGrid(model: PageModel, id: NodeId, newParent: NodeId): void {
  const row = model.nodes.get(model.nodes.get(id)?.parent ?? "");
  if (!row?.cells || row.id === newParent) return;
  const cells = row.cells
    .map((cell) => ({ ...cell, entries: cell.entries.filter((entry) => entry !== id) }))
    .filter(({ entries }) => entries.length > 0);
  updateNode(model, row.id, { cells });
}

function isInColumn(entry: PageNode, column: Column): boolean {
  return JSON.stringify(entry.attributes) === JSON.stringify(column.entryAttributes);
}

function applyOperation(model: PageModel, operation: NodeOperation): void {
  if (operation.op === "relabel") updateNode(model, operation.node, { label: operation.label });
  if (operation.op === "setAttribute" && operation.value !== null) {
    const { node, name, value } = operation;
    updateNode(model, node, {
      attributes: { ...model.nodes.get(node)?.attributes, [name]: value },
    });
  }
  if (operation.op === "delete") detachNode(model, operation.node);
  if (operation.op !== "move") return;
  // After others' moves, the target may be inside the moved node; the peer refuses that.
  for (let id: NodeId | null | undefined = operation.parent; id; id = model.nodes.get(id)?.parent) {
    if (id === operation.node) return;
  }
  removeFromGrid(model, operation.node, operation.parent);
  detachNode(model, operation.node);
  attachNode(model, operation.node, operation.parent, operation.after);
}
