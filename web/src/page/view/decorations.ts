/** What is drawn over the text: selected cells, conflicts and other people's cursors. */
import { Decoration, DecorationSet } from "prosemirror-view";
import type { ConflictKind, NodeId, TextMatch } from "../../api/types";
import { formatSide, type Collaborator, type Highlight } from "../../common/page-contract";
import { clampOffset } from "../model/anchors";
import type { GridCell } from "../model/grid";
import { formatVersions } from "../model/marked-text";
import { listPath, type PageConflict, type PageModel, type PageNode } from "../model/page-model";
import type { FieldIndex, RenderedField } from "./field-index";
import { schema, type DomAttributes } from "./schema";
import { decorateGeneratedText } from "./generated-text";
import { decorateHighlight } from "./highlights";

export const CONFLICT_NAMES: Record<ConflictKind, string> = {
  concurrent_text: "Changed twice",
  concurrent_label: "Renamed twice",
  concurrent_attribute: "Property set twice",
  concurrent_move: "Moved twice",
  rejected_move: "Move not applied",
  concurrent_split: "Split while rearranged",
  repeated_request: "Saved twice",
  concurrent_choice: "Resolved twice",
  concurrent_condition: "Check its hulls",
  concurrent_undo: "Undone and redone",
  changed_order: "Order changed",
  concurrent_join: "Joined while rearranged",
  moved_while_deleted: "Moved while deleted",
  edited_while_deleted: "Edited while deleted",
};

/** The ranges of a search hit, which stay marked while the node has this `text`. */
export interface SearchMatches {
  node: NodeId;
  text: string;
  ranges: TextMatch[];
}

export function createDecorations(
  model: PageModel,
  index: FieldIndex,
  collaborators: readonly Collaborator[],
  selectedCells: readonly GridCell[],
  searchMatches: SearchMatches | null,
  highlights: readonly Highlight[],
): DecorationSet {
  const decorations = selectedCells.length > 0 ? decorateCells(index, selectedCells) : [];
  for (const node of model.nodes.values()) {
    decorations.push(...decorateGeneratedText(node, index));
    for (const conflict of node.conflicts ?? []) {
      decorations.push(...decorateConflict(model, index, node, conflict));
    }
  }
  for (const highlight of highlights)
    decorations.push(...decorateHighlight(model, index, highlight));
  if (searchMatches) decorations.push(...decorateMatches(model, index, searchMatches));
  for (const collaborator of collaborators) {
    decorations.push(...decorateCursor(model, index, collaborator));
  }
  return DecorationSet.create(index.doc, decorations);
}

function decorateCells({ doc }: FieldIndex, cells: readonly GridCell[]): Decoration[] {
  const entries = new Set<string | undefined>(cells.map((cell) => cell.entries[0]));
  const decorations: Decoration[] = [];
  doc.descendants((node, position) => {
    const entry = node.type === schema.nodes.cell ? (node.firstChild ?? node) : node;
    if (!entries.has((entry.attrs.dom as DomAttributes)["data-node"])) return !node.isTextblock;
    decorations.push(
      Decoration.node(position, position + node.nodeSize, { class: "page-selected-cell" }),
    );
    return false;
  });
  return decorations;
}

function decorateMatches(
  model: PageModel,
  index: FieldIndex,
  { node, text, ranges }: SearchMatches,
): Decoration[] {
  const field = index.getField({ node, field: "text" });
  if (!field || model.nodes.get(node)?.text !== text) return [];
  const locate = (offset: number) => field.start + Math.min(offset, field.length);
  return ranges.map(([from, to]) =>
    Decoration.inline(locate(from), locate(to), { nodeName: "mark" }),
  );
}

function decorateConflict(
  model: PageModel,
  index: FieldIndex,
  node: PageNode,
  { id, kind, attribute, from, to, values, sides }: PageConflict,
): Decoration[] {
  const isText = kind === "concurrent_text";
  const field = isText
    ? index.getField({ node: node.id, field: "text" })
    : index.fields.find((other) => listPath(model, other.node).includes(node));
  if (!field) return [];
  const versions = formatVersions(
    values.map((text, side) => ({ text, marks: sides?.[side]?.marks })),
  )
    .map((value) => `“${formatSide(value)}”`)
    .join(" or ");
  const description = versions ? `${CONFLICT_NAMES[kind]}: ${versions}` : CONFLICT_NAMES[kind];
  const text = attribute === "blob" ? "Replaced twice" : description;
  const end = field.start + (isText ? Math.min(to, field.length) : field.length);
  const start = Math.min(end, field.start + from);
  const createBadge = () => {
    const badge = createElement("button", "page-conflict-badge", text);
    badge.title = "Review this conflict";
    Object.assign(badge.dataset, { action: "review", target: id });
    return badge;
  };
  // Chromium's End key does nothing before a widget that starts a line.
  const side = end === field.start && field.length > 0 ? -1 : 1;
  return [
    Decoration.inline(start, end, { class: "page-conflict" }),
    Decoration.widget(end, createBadge, { key: id + text, side, stopEvent: () => true }),
  ];
}

/** Returns the field of a colleague's `cursor` and the document positions of its ends, if it is shown. */
export function locateCursor(model: PageModel, index: FieldIndex, cursor: Collaborator["cursor"]) {
  const node = cursor && model.nodes.get(cursor.node);
  if (!node) return undefined;
  const field: RenderedField | undefined =
    index.getField({ node: node.id, field: "text" }) ??
    index.getField({ node: node.id, field: "label" });
  if (!field) return undefined;
  const locate = (offset: number) =>
    field.start + clampOffset(node[field.field], Math.max(0, offset));
  return { field, anchor: locate(cursor.anchor), head: locate(cursor.head) };
}

/** `CaretOverlay` draws the caret itself, and a screen reader gets the name with the text. */
function decorateCursor(
  model: PageModel,
  index: FieldIndex,
  { name, color, cursor }: Collaborator,
): Decoration[] {
  const location = locateCursor(model, index, cursor);
  if (!location) return [];
  const { field, anchor, head } = location;
  return [
    Decoration.inline(Math.min(anchor, head), Math.max(anchor, head), {
      class: "page-remote-selection",
      style: `--cursor-color: ${color}`,
    }),
    Decoration.inline(field.start, field.start + field.length, {
      class: "page-cursor",
      "aria-description": `${name || "Someone"} is here`,
    }),
  ];
}

function createElement(tag: string, className: string, text: string): HTMLElement {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}
