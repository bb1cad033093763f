/** Positions in text, and anchors: positions that stay valid while others edit. */
import type { NodeId } from "../../api/types";
import { findTextHost, type PageModel, type PageNode } from "./page-model";
import { findRanges, sliceRuns, type Run, type TextRange } from "./runs";

export interface Field {
  node: NodeId;
  field: "label" | "text";
}

export interface Position extends Field {
  offset: number;
}

export interface Anchor extends Position {
  /** A label has no character identities, so an anchor in it remembers its value. */
  label?: string;
  /** The characters before the position; the last one that still exists decides. */
  left: Run[];
  /** The character after it, which decides if the one directly before it is gone. */
  right: Run[];
  /** Whether a colleague has since put other text directly behind it. See junctions.ts. */
  precedesJunction?: boolean;
  /** For a caret: when a colleague last changed the character before it, and the one after it. */
  leftChangeMillis?: number;
  rightChangeMillis?: number;
  /** Whether it ended its text before colleagues appended to that. */
  wasAtEnd?: boolean;
}

export interface AnchoredSelection {
  anchor: Anchor;
  head: Anchor;
}

export interface NodeRange extends TextRange {
  node: PageNode;
}

/** Bounds the size of an anchor, which is stored at every keystroke. */
const MAX_LEFT_RUN_COUNT = 8;

export function createAnchor(model: PageModel, { node, field, offset }: Position): Anchor {
  const { label, runs = [] } = model.nodes.get(node) ?? {};
  if (field === "label") return { node, field, offset, label, left: [], right: [] };
  return createTextAnchor(node, runs, offset);
}

export function createTextAnchor(node: NodeId, runs: readonly Run[], offset: number): Anchor {
  const left = sliceRuns(runs, 0, offset).slice(-MAX_LEFT_RUN_COUNT);
  return { node, field: "text", offset, left, right: sliceRuns(runs, offset, offset + 1) };
}

/** Returns where `anchor` is now, or null if `model` lacks its node. */
export function resolveAnchor(model: PageModel, anchor: Anchor): Position | null {
  const node = findTextHost(model, anchor.node);
  if (!node) return null;
  if (anchor.field === "label") {
    return {
      node: node.id,
      field: "label",
      offset: clampOffset(node.label, mapLabelOffset(anchor, node.label)),
    };
  }
  const last = anchor.left.at(-1);
  if (last) {
    const character = sliceRuns([last], last.length - 1);
    const [own] = findRanges(node.runs, character);
    if (own) return createTextPosition(node.id, own.to);
    const [previous] = findCharacters(model, character);
    if (previous) return createTextPosition(previous.node.id, previous.to);
    const [next] = findCharacters(model, anchor.right);
    if (next) return createTextPosition(next.node.id, next.from);
    for (const run of anchor.left.toReversed()) {
      const range = findCharacters(model, [run]).at(-1);
      if (!range) continue;
      // A merge may show a colleague's equal text instead of the last characters.
      const isAtEnd = anchor.right.length === 0 && range.node.text.length === anchor.offset;
      return createTextPosition(range.node.id, isAtEnd ? anchor.offset : range.to);
    }
  }
  if (node.id === anchor.node) return createTextPosition(node.id, 0);
  // The start of a joined node's text is now inside its host's.
  const [first] = findRanges(node.runs, anchor.right);
  return createTextPosition(node.id, first?.from ?? node.text.length);
}

/** As `resolveAnchor`, but a position before a word follows that word across a split. */
export function resolveInsertionPoint(model: PageModel, anchor: Anchor): Position | null {
  const position = resolveAnchor(model, anchor);
  const text = position?.field === "text" ? model.nodes.get(position.node)!.text : "";
  if (position?.offset !== text.length || !/\s$/.test(text.slice(-1))) return position;
  const [next] = findCharacters(model, anchor.right);
  return next?.from === 0 && /^\S/.test(next.node.text)
    ? createTextPosition(next.node.id, 0)
    : position;
}

/** Returns where the `end` of `selection` is now. A split at its start or end stays outside it. */
export function resolveSelectionEnd(
  model: PageModel,
  selection: AnchoredSelection,
  end: keyof AnchoredSelection,
): Position | null {
  const { anchor, head } = selection;
  const isStart =
    isSameField(anchor, head) && selection[end].offset === Math.min(anchor.offset, head.offset);
  return (isStart ? resolveInsertionPoint : resolveAnchor)(model, selection[end]);
}

/**
 * Returns the offset of `position`, where `anchor` resolves, moved behind the characters that have
 * extended the word before it since `anchor` was created.
 */
export function skipInsertedWordPart(model: PageModel, anchor: Anchor, position: Position): number {
  const { text, runs } = model.nodes.get(position.node)!;
  const isWordPart = (index: number) => /\S/.test(text.charAt(index));
  const rightOffset = findRanges(runs, anchor.right)[0]?.from;
  let end = position.offset;
  while (isWordPart(end - 1) && isWordPart(end) && end !== rightOffset) end++;
  return end;
}

/** An offset behind a change of the label keeps its distance from the end. */
function mapLabelOffset({ label: old, offset }: Anchor, label: string): number {
  if (old === undefined || label.startsWith(old.slice(0, offset))) return offset;
  return label.endsWith(old.slice(offset)) ? offset + label.length - old.length : offset;
}

/** Returns where the characters `runs` are now; splits and joins move them between nodes. */
export function findCharacters(model: PageModel, runs: readonly Run[]): NodeRange[] {
  const ranges: NodeRange[] = [];
  for (const node of runs.length > 0 ? model.nodes.values() : []) {
    for (const range of findRanges(node.runs, runs)) ranges.push({ node, ...range });
  }
  return ranges;
}

export function createTextPosition(node: NodeId, offset: number): Position {
  return { node, field: "text", offset };
}

export function isSameField(first: Field, second: Field): boolean {
  return first.node === second.node && first.field === second.field;
}

/** Returns the greatest offset up to `offset` that is in `text` and not inside a surrogate pair. */
export function clampOffset(text: string, offset: number): number {
  const clamped = Math.min(offset, text.length);
  return (text.codePointAt(clamped - 1) ?? 0) > 0xffff ? clamped - 1 : clamped;
}
