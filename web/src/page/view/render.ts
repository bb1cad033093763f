/** Renders the page model as a ProseMirror document. */
import { PICTURE_TAG } from "../pictures/element";
import type { Node } from "prosemirror-model";
import type { Mark, NodeId } from "../../api/types";
import { isSameField, type Field } from "../model/anchors";
import { formatSlot, indexSlots, readGrid, type GridCell } from "../model/grid";
import { listChildren, OBJECT_CHARACTER } from "../model/page-model";
import type { Cell, PageModel, PageNode } from "../model/page-model";
import {
  findMarkPresentation,
  type Footnote,
  type HtmlNode,
  type Link,
} from "../model/presentation";
import { describeType, getFormat, getRole, holdsText, isAdmonition } from "../model/vocabulary";
import type { Role } from "../model/vocabulary";
import { getLinkAttributes } from "./generated-text";
import { renderText } from "./line-breaks";
import type { RenderCache } from "./render-cache";
import { schema, type DomAttributes } from "./schema";
import {
  embedSpannedStubs,
  getRowAttributes,
  getSpanAttributes,
  prependToRow,
  STUB_ROW_CLASS,
} from "./table-rows";

/** The height that stands for each child outside a window. */
export const ESTIMATED_CHILD_HEIGHT = 36;

/** A table with more columns than fit scrolls, since a narrower one would break part numbers. */
const MIN_COLUMN_WIDTH = 110;

const UNTITLED_SECTION = "Untitled section";

/** The cells of a table that the peer does not lay out. */
interface SimpleLayout {
  cellsByEntry: Map<NodeId, GridCell>;
  slots: Map<string, GridCell>;
}

export class PageRenderer {
  /** `caret` is the field that stays on the page even if it has become empty. */
  constructor(
    private readonly model: PageModel,

    private readonly caret: Field | undefined,
    private readonly cache: RenderCache<Node[]>,
  ) {}

  renderDocument(): Node {
    this.cache.beginRendering();
    const section = this.model.nodes.get(this.model.section);
    const content = section ? this.renderNode(section, 1) : [createStub("page-spacer", "")];
    return schema.nodes.doc.create(null, content);
  }

  /** Caches the common case: a text node whose rendering depends on no other node. */
  private renderNode(node: PageNode, level: number): Node[] {
    const { id, type, label, text, state, marks } = node;
    const role = getRole(node);
    const create = () => this.createNodes(node, role, level);
    const isLeaf = holdsText(role) && node.children.length === 0 && !node.missing;
    if (!isLeaf) return create();
    const markup =
      (marks.length > 0 || node.presentation) && JSON.stringify([marks, node.presentation]);
    const inputs = [type, role, label, text, state, markup, this.hasCaret(node, "label")];
    return this.cache.getValue(id, inputs, create);
  }

  private createNodes(node: PageNode, role: Role, level: number): Node[] {
    if (role === "hidden") return [];
    const { presentation } = node;
    if (node.isCollapsed) {
      const title = (presentation?.title ?? node.label) || UNTITLED_SECTION;
      const dom = {
        role: "link",
        "data-action": "open",
        "data-target": node.id,
        "data-state": node.state,
      };
      return [createStub("page-link", `${presentation?.number ?? ""}\u2002${title}`.trim(), dom)];
    }
    const childLevel = role === "section" ? level + 1 : level;
    const children =
      node.columns || this.isSimpleTable(node, role)
        ? this.renderTable(node, childLevel)
        : this.renderChildren(
            node,
            (child) =>
              this.renderNode(child, child.presentation?.continuesParent ? level : childLevel),
            (stub) => stub,
          );
    children.unshift(...renderReused(node));
    const content = this.hasLabelField(node, role) ? [this.renderLabel(node, role, level)] : [];
    content.push(...renderFootnotes(presentation?.titleFootnotes), ...renderNotices(node));
    const blob = presentation?.blob ?? (role === "picture" ? node.attributes.blob : undefined);
    if (blob) content.push(renderPicture(node.id, blob));
    const dom = getNodeAttributes(node, role);
    if (node.text || (holdsText(role) && children.length === 0) || this.hasCaret(node, "text")) {
      const tag = role === "listing" ? "pre" : "p";
      const inline = this.renderInline(node.text, node.marks);
      const isAlone =
        content.length + children.length === 0 && !isAdmonition(role) && !presentation?.footnotes;
      const textDom = { ...(isAlone ? dom : {}), "data-text": node.id };
      const field = schema.nodes.field.create({ tag, node: node.id, dom: textDom }, inline);
      if (isAlone) return [field];
      content.push(field, ...renderFootnotes(presentation?.footnotes), ...children);
    } else {
      const { before = "", after = "", link } = (blob ? undefined : presentation) ?? {};
      if (node.children.length === 0)
        content.push(...renderWords(before + after, link), ...children);
      else content.push(...renderWords(before, link), ...children, ...renderWords(after, link));
    }
    if (content.length === 0 && (node.children.length > 0 || role === "section")) return [];
    if (content.length === 0) return [createStub("page-element", describeType(node.type), dom)];
    return [schema.nodes.container.create({ dom }, content)];
  }

  /** Whether `node` is a table that the peer does not lay out. */
  private isSimpleTable(node: PageNode, role: Role): boolean {
    return (
      (role === "table" || node.type === "entrytbl") &&
      listChildren(this.model, node).some((child) => ["row", "rows"].includes(getRole(child)))
    );
  }

  private hasLabelField(node: PageNode, role: Role): boolean {
    if (node.presentation?.labelNode) return false;
    const offersTitle =
      role === "section" ||
      node.type === "table" ||
      (node.type === "procedure" &&
        !listChildren(this.model, node).some(({ type }) => type === "mainProcedure"));
    return (
      offersTitle || !!node.label || !!node.presentation?.title || this.hasCaret(node, "label")
    );
  }

  private renderLabel(node: PageNode, role: Role, level: number): Node {
    const dom = {
      class: "page-label",
      "data-label": node.id,
      "data-number": role === "item" ? undefined : node.presentation?.number,
      "data-placeholder": role === "section" ? UNTITLED_SECTION : "Title (optional)",
    };
    const tag = role === "section" ? `h${Math.min(level, 6)}` : "p";
    const content = node.label ? renderText(node.label) : null;
    return schema.nodes.field.create({ tag, node: node.id, field: "label", dom }, content);
  }

  /** Renders the children with the stubs for what lies outside the window or is missing. */
  private renderChildren(
    node: PageNode,
    renderChild: (child: PageNode) => Node[],
    wrapStub: (stub: Node) => Node,
  ): Node[] {
    const content = renderMissing(node, (after) => after === null).map(wrapStub);
    for (const child of listChildren(this.model, node)) {
      content.push(...renderChild(child));
      content.push(...renderMissing(node, (after) => after === child.id).map(wrapStub));
    }
    if (!node.window) return content;
    const { from, totalCount } = node.window;
    const createSpacer = (side: string, count: number) => {
      const style = `height: ${Math.max(0, count) * ESTIMATED_CHILD_HEIGHT}px`;
      return wrapStub(createStub("page-spacer", "", { [`data-${side}`]: node.id, style }));
    };
    const afterCount = totalCount - from - node.children.length;
    return [createSpacer("before", from), ...content, createSpacer("after", afterCount)];
  }

  private renderTable(table: PageNode, level: number): Node[] {
    const leading: Node[] = [];
    const trailing: Node[] = [];
    let others = leading;
    const grid = table.columns ? undefined : readGrid(this.model, table);
    const { cells = [] } = grid ?? {};
    const layout = {
      cellsByEntry: new Map(cells.map((cell) => [cell.entries[0]!, cell])),
      slots: indexSlots(cells),
    };
    const columnCount =
      table.columns?.length ??
      cells.reduce((count, cell) => Math.max(count, cell.columnIndex + cell.columnSpan), 1);
    const colspan = String(columnCount);
    const wrapStub = (stub: Node) => {
      const cell = schema.nodes.cell.create({ tag: "td", dom: { colspan } }, stub);
      return schema.nodes.row.create({ tag: "tr", dom: { class: STUB_ROW_CLASS } }, cell);
    };
    let hasSpans = grid !== undefined;
    const renderRows = (group: PageNode): Node[] =>
      this.renderChildren(
        group,
        (child) => {
          hasSpans ||= child.presentation?.reused !== undefined;
          if (grid ? getRole(child) === "row" : child.cells) {
            others = trailing;
            // A span in either direction leaves some row with fewer cells than columns.
            hasSpans ||= child.cells!.length !== columnCount;
            if (child.presentation?.reused) return renderReusedRows(child, wrapStub);
            if (grid) return [this.renderSimpleRow(child, layout, level)];
            return this.renderRow(table, child, group.type === "thead", level);
          }
          if (getRole(child) === "rows") {
            const { before = "", after = "", reused } = child.presentation ?? {};
            return [
              ...[...renderNotices(child), ...renderWords(before, undefined)].map(wrapStub),
              ...(reused ? renderReusedRows(child, wrapStub) : renderRows(child)),
              ...renderWords(after, undefined).map(wrapStub),
            ];
          }
          others.push(...this.renderNode(child, level));
          return [];
        },
        wrapStub,
      );
    const rows = embedSpannedStubs(renderRows(table));
    const dom = {
      class: hasSpans ? undefined : "page-independent-rows",
      style: `min-width: ${columnCount * MIN_COLUMN_WIDTH}px`,
    };
    return [...leading, schema.nodes.table.create({ dom }, rows), ...trailing];
  }

  /** Only an entry, or a missing one, takes a column. Other content joins the next or last cell. */
  private renderSimpleRow(row: PageNode, layout: SimpleLayout, level: number): Node {
    const { before = "", after = "" } = row.presentation ?? {};
    const cells: { tag: string; dom: DomAttributes; content: Node[] }[] = [];
    const pending: Node[] = [];
    const addCell = (content: Node[], tag = "td", dom: DomAttributes = {}) => {
      const blocks = [...pending.splice(0), ...content];
      cells.push({
        tag,
        dom,
        content: blocks.length > 0 ? blocks : [createStub("page-entry", "")],
      });
    };
    const addMissing = (id: NodeId | null) =>
      renderMissing(row, (previous) => previous === id).forEach((stub) => addCell([stub]));
    let columnIndex = 0;
    addMissing(null);
    for (const child of listChildren(this.model, row)) {
      const cell = layout.cellsByEntry.get(child.id);
      for (; cell && columnIndex < cell.columnIndex; columnIndex++) {
        if (!layout.slots.has(formatSlot({ ...cell, columnIndex }))) addCell([]);
      }
      const content = this.renderNode(child, level);
      if (cell) addCell(content, child.type === "th" ? "th" : "td", getSpanAttributes(cell));
      else pending.push(...content);
      addMissing(child.id);
    }
    const leading = [
      ...renderNotices(row),
      ...renderWords(`${before} ${row.label} ${row.text}`.trim(), undefined),
    ];
    if (cells.length === 0) pending.unshift(...leading);
    else
      cells[findOwnCellIndex(cells.map(({ dom }) => Number(dom.rowspan ?? 1)))]!.content.unshift(
        ...leading,
      );
    if (cells.length === 0 && pending.length > 0) addCell([]);
    cells.at(-1)?.content.push(...pending, ...renderWords(after, undefined));
    return schema.nodes.row.create(
      { tag: "tr", dom: getRowAttributes(row) },
      cells.map(({ content, ...attrs }) => schema.nodes.cell.create(attrs, content)),
    );
  }

  private renderRow(table: PageNode, row: PageNode, isHeader: boolean, level: number): Node[] {
    const inputs: unknown[] = [isHeader, row.state];
    const { before = "", after = "" } = row.presentation ?? {};
    const ownIndex = findOwnCellIndex(row.cells!.map((cell) => cell.rowSpan));
    const cells = row.cells!.map((cell, index) => {
      const content = cell.entries.flatMap((id) =>
        this.renderNode(this.model.nodes.get(id)!, level),
      );
      if (index === ownIndex)
        content.unshift(...renderNotices(row), ...renderWords(before, undefined));
      if (index === row.cells!.length - 1)
        content.push(...renderWords(after, undefined), ...renderMissing(row, () => true));
      const warning = describeCellConflict(table, cell);
      inputs.push(cell.columnSpan, cell.rowSpan, warning, ...content);
      return { cell, content, warning };
    });
    return this.cache.getValue(row.id, inputs, () => {
      const rendered = cells.map(({ cell, content, warning }) => {
        const dom = {
          ...getSpanAttributes(cell),
          class: warning && "page-cell-conflict",
          title: warning,
        };
        return schema.nodes.cell.create({ tag: isHeader ? "th" : "td", dom }, content);
      });
      return [schema.nodes.row.create({ tag: "tr", dom: getRowAttributes(row) }, rendered)];
    });
  }

  renderInline(text: string, marks: readonly Mark[]): Node[] {
    if (marks.length === 0 && !text.includes(OBJECT_CHARACTER)) {
      return text ? [renderText(text)] : [];
    }
    const boundaries = new Set([text.length, ...marks.flatMap(({ from, to }) => [from, to])]);
    for (const { index } of text.matchAll(/\uFFFC/g)) boundaries.add(index).add(index + 1);
    const content: Node[] = [];
    let from = 0;
    for (const to of [...boundaries].sort((first, second) => first - second)) {
      if (to === from) continue;
      const covering = marks.filter((mark) => mark.from <= from && to <= mark.to);
      const isObject = text[from] === OBJECT_CHARACTER;
      const object = isObject ? covering.findLast(isObjectMark) : undefined;
      let styles = schema.marks.markup.removeFromSet([]);
      for (const mark of covering) {
        if (isObjectMark(mark)) continue;
        const { style = null, link } = findMarkPresentation(mark) ?? {};
        const attrs = {
          type: mark.type,
          format: getFormat(mark) ?? null,
          style,
          link: link ? (link.url ?? "") : null,
        };
        styles = schema.marks.markup.create(attrs).addToSet(styles);
      }
      const inline = isObject ? renderObject(object) : renderText(text, from, to);
      content.push(inline.mark(styles));
      from = to;
    }
    return content;
  }

  private hasCaret(node: PageNode, field: Field["field"]): boolean {
    return this.caret !== undefined && isSameField(this.caret, { node: node.id, field });
  }
}

function isObjectMark(mark: Mark): boolean {
  return "keel-object" in mark.attributes || findMarkPresentation(mark)?.text !== undefined;
}

/** An object that has no printed words is a grey tag with its name. */
function renderObject(mark: Mark | undefined): Node {
  const { text, style, note, link, blob } = (mark && findMarkPresentation(mark)) ?? { text: "…" };
  if (blob) {
    const elements = JSON.stringify([[PICTURE_TAG, { "data-blob": blob }]]);
    return schema.nodes.object.create({ tag: "span", elements, dom: { title: text } });
  }
  const isTag = !text?.trim() || style === "unprinted";
  const dom = isTag
    ? { class: "page-object", title: note }
    : { title: note, "data-style": style, ...(link && getLinkAttributes(link)) };
  return schema.nodes.object.create({
    tag: "span",
    text: isTag ? describeType(mark!.type) : text,
    dom,
  });
}

function renderPicture(node: NodeId, blob: string): Node {
  const buttons = ["Replace", "Delete"].map((name) => [
    "span",
    {
      class: "button",
      role: "button",
      "aria-label": `${name} the picture`,
      "data-command": name.toLowerCase(),
    },
  ]);
  const elements = JSON.stringify([
    [PICTURE_TAG, { "data-blob": blob }],
    ["span", { class: "page-image-commands" }, ...buttons],
  ]);
  return schema.nodes.stub.create({ dom: { class: "page-image", "data-picture": node }, elements });
}

function renderWords(text: string, link: Link | undefined): Node[] {
  const dom = link ? getLinkAttributes(link) : {};
  return text ? [createStub(`page-generated ${dom.class ?? ""}`, text.trim(), dom)] : [];
}

function renderFootnotes(footnotes: Footnote[] = []): Node[] {
  return footnotes.map(({ number, text }) => createStub("page-footnote", `${number} ${text}`));
}

/** In a cell that other rows share, the condition of a row would seem to be theirs. */
function findOwnCellIndex(rowSpans: number[]): number {
  return rowSpans.indexOf(Math.min(...rowSpans));
}

function renderNotices({ presentation }: PageNode): Node[] {
  return (presentation?.notices ?? []).map(({ role, text, link }) =>
    createStub(`page-notice page-${role}`, text, getLinkAttributes(link)),
  );
}

/** Puts each cell of a reused row, or group of rows, into a column of the table. */
function renderReusedRows(node: PageNode, wrapStub: (stub: Node) => Node): Node[] {
  type HtmlElement = Exclude<HtmlNode, string>;
  const findElements = (nodes: HtmlNode[], tags: string[]): HtmlElement[] =>
    nodes.flatMap((html) => {
      if (typeof html === "string") return [];
      const [tag, , ...children] = html;
      return tags.includes(tag) ? [html] : findElements(children, tags);
    });
  const reused = node.presentation!.reused!;
  // A reused row is its cells, followed by the further rows of a range.
  const elements = findElements(reused, ["tr", "td", "th"]);
  const rows = elements.filter(([tag]) => tag === "tr").map((row) => [row]);
  if (getRole(node) === "row") rows.unshift(elements.filter(([tag]) => tag !== "tr"));
  const rendered = rows.map((row) => {
    const cells = findElements(row, ["td", "th"]).map(([tag, { colspan, rowspan }, ...content]) =>
      schema.nodes.cell.create({ tag, dom: { colspan, rowspan } }, renderReused(node, content)),
    );
    return schema.nodes.row.create({ tag: "tr" }, cells);
  });
  if (getRole(node) === "row" && rendered[0]!.childCount > 0) {
    const conditions = [
      ...renderNotices(node),
      ...renderWords(node.presentation!.before ?? "", undefined),
    ];
    rendered[0] = prependToRow(rendered[0]!, conditions);
  }
  return rendered.some((row) => row.childCount > 0) ? rendered : renderReused(node).map(wrapStub);
}

function renderReused({ presentation }: PageNode, content = presentation?.reused): Node[] {
  if (!presentation || !content) return [];
  const dom = {
    class: "page-reused",
    title: "Reused content. Click to edit it where it is written.",
    "data-action": "open",
    "data-target": presentation.reusedNode,
  };
  return [
    schema.nodes.stub.create({
      dom,
      elements: JSON.stringify(content.map(convertImages)),
    }),
  ];
}

export function convertImages(node: HtmlNode): HtmlNode {
  if (typeof node === "string") return node;
  const [tag, attributes, ...children] = node;
  return "data-blob" in attributes
    ? [PICTURE_TAG, attributes]
    : [tag, attributes, ...children.map(convertImages)];
}

function getNodeAttributes(node: PageNode, role: Role): DomAttributes {
  const { presentation } = node;
  const heading = !presentation && isAdmonition(role) ? role : presentation?.heading;
  return {
    // The title of a note without a heading is its severity.
    class: isAdmonition(role) && !heading ? `page-${role} page-titled` : `page-${role}`,
    "data-heading": heading,
    "data-printed": presentation?.isPrinted?.toString(),
    "data-style": presentation?.style,
    "data-step": role === "item" ? presentation?.number : undefined,
    "data-node": node.id,
    "data-type": node.type,
    "data-state": node.state,
    role: isAdmonition(role) ? "note" : undefined,
  };
}

function describeCellConflict(table: PageNode, cell: Cell): string | undefined {
  if (table.columns![cell.columnIndex]?.isRetained) {
    return "This column was deleted while someone wrote in it.";
  }
  return cell.entries.length > 1 ? "Several people filled this cell at the same time." : undefined;
}

function renderMissing(node: PageNode, isHere: (after: NodeId | null) => boolean): Node[] {
  return (node.missing ?? [])
    .filter(({ after, excerpt }) => isHere(after) && (excerpt !== "" || node.state !== "deleted"))
    .map(({ id, type, excerpt }) => {
      if (node.state === "deleted") {
        const text = `Deleted separately, and not restored with the rest: ${excerpt}`;
        return createStub(
          "page-missing",
          text,
          { "data-action": "open", "data-target": id },
          "Show",
        );
      }
      const text = `Missing ${describeType(type)}${excerpt ? `: ${excerpt}` : ""}`;
      const dom = { "data-action": "restore", "data-target": id };
      return createStub("page-missing", text, dom, "Restore");
    });
}

function createStub(className: string, text: string, dom: DomAttributes = {}, button = ""): Node {
  return schema.nodes.stub.create({ text, button, dom: { ...dom, class: className } });
}
