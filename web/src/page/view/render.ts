/** Renders the page model as a ProseMirror document. */
import type { Node } from "prosemirror-model";
import type { Mark, NodeId, NodeSummary } from "../../api/types";
import { isSameField, type Field } from "../model/anchors";
import { listChildren, OBJECT_CHARACTER } from "../model/page-model";
import type { Cell, PageModel, PageNode } from "../model/page-model";
import { describeType, getFormat, getRole, holdsText, isAdmonition } from "../model/vocabulary";
import type { Role } from "../model/vocabulary";
import { describeElement, describeObject } from "./opaque-markup";
import type { RenderCache } from "./render-cache";
import { schema, type DomAttributes } from "./schema";

/** The height that stands for each child outside a window. */
export const ESTIMATED_CHILD_HEIGHT = 36;

/** What is known about other parts of the manual; undefined while it is being read. */
export interface ReferenceSource {
  getSummary(id: NodeId): NodeSummary | null | undefined;
  findAnchor(name: string): NodeId | null | undefined;
}

const REFERENCE_TYPES = new Set(["xref", "link", "internalRef"]);

export class PageRenderer {
  private readonly stepNumbers = new Map<NodeId, string>();

  /** `caret` is the field that stays on the page even if it has become empty. */
  constructor(
    private readonly model: PageModel,
    private readonly references: ReferenceSource,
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
    if (!isLeaf || text.includes(OBJECT_CHARACTER)) return create();
    const markup = marks.length > 0 && JSON.stringify(marks);
    const inputs: unknown[] = [
      type,
      role,
      label,
      text,
      state,
      markup,
      this.hasCaret(node, "label"),
    ];
    inputs.push(this.stepNumbers.get(id));
    return this.cache.getValue(id, inputs, create);
  }

  private createNodes(node: PageNode, role: Role, level: number): Node[] {
    if (role === "hidden") return [];
    if (node.isCollapsed) {
      const text =
        `${this.getNumber(node)}\u2002${node.label || this.getImplicitTitle(node)}`.trim();
      const dom = { role: "link", "data-action": "open", "data-target": node.id };
      return [createStub("page-link", text, { ...dom, "data-state": node.state })];
    }
    // An entry of a DITA map has no heading of its own; its topic has.
    const isMapEntry =
      role === "section" &&
      !node.label &&
      (node.attributes.href ?? node.attributes.keyref) !== undefined &&
      listChildren(this.model, node).some((child) => child.isSection && child.label);
    const childLevel = role === "section" && !isMapEntry ? level + 1 : level;
    this.numberSteps(node, role);
    const children = node.columns
      ? this.renderTable(node, childLevel)
      : this.renderChildren(
          node,
          (child) => this.renderNode(child, childLevel),
          (stub) => stub,
        );
    const content: Node[] = [];
    const hasTitle =
      (role === "section" && !isMapEntry) ||
      node.type === "table" ||
      (node.type === "procedure" &&
        !listChildren(this.model, node).some(({ type }) => type === "mainProcedure"));
    if (node.label || hasTitle || this.hasCaret(node, "label")) {
      content.push(this.renderLabel(node, role, level));
    }
    const dom = { ...getNodeAttributes(node, role), "data-step": this.stepNumbers.get(node.id) };
    if (node.text || (holdsText(role) && children.length === 0) || this.hasCaret(node, "text")) {
      const tag = role === "listing" ? "pre" : "p";
      const inline = this.renderInline(node.text, node.marks);
      const isAlone = content.length + children.length === 0 && !isAdmonition(role);
      const textDom = { ...(isAlone ? dom : {}), "data-text": node.id };
      const field = schema.nodes.field.create({ tag, node: node.id, dom: textDom }, inline);
      if (isAlone) return [field];
      content.push(field);
    }
    content.push(...children);
    if (content.length === 0 && node.children.length > 0) return []; // All of them are hidden.
    if (content.length === 0) return [createStub("page-element", describeElement(node), dom)];
    return [schema.nodes.container.create({ dom }, content)];
  }

  /** Numbers the steps in `parent`: 1, 2, 3, and a, b, c for the substeps of a numbered step. */
  private numberSteps(parent: PageNode, role: Role): void {
    if (role !== "steps" && role !== "item") return;
    const usesLetters = role === "item" && !/[a-z]/.test(this.stepNumbers.get(parent.id) ?? "");
    let count = parent.window?.from ?? 0;
    for (const child of listChildren(this.model, parent)) {
      if (getRole(child) !== "item") continue;
      const letter = usesLetters && count < 26 && String.fromCharCode(97 + count);
      count++;
      this.stepNumbers.set(child.id, letter || String(count));
    }
  }

  private renderLabel(node: PageNode, role: Role, level: number): Node {
    const dom = {
      class: "page-label",
      "data-label": node.id,
      "data-number": (role === "section" && this.getNumber(node)) || undefined,
      "data-placeholder": role === "section" ? this.getImplicitTitle(node) : "Title (optional)",
    };
    const tag = role === "section" ? `h${Math.min(level, 6)}` : "p";
    const content = node.label ? schema.text(node.label) : null;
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
    const others: Node[] = [];
    const colspan = String(table.columns!.length);
    const wrapStub = (stub: Node) => {
      const cell = schema.nodes.cell.create({ tag: "td", dom: { colspan } }, stub);
      return schema.nodes.row.create({ tag: "tr", dom: { class: "page-stub-row" } }, cell);
    };
    let hasSpans = false;
    const renderRows = (group: PageNode): Node[] =>
      this.renderChildren(
        group,
        (child) => {
          if (child.cells) {
            // A span in either direction leaves some row with fewer cells than columns.
            hasSpans ||= child.cells.length !== table.columns!.length;
            return this.renderRow(table, child, group.type === "thead", level);
          }
          if (getRole(child) === "rows") return renderRows(child);
          others.push(...this.renderNode(child, level));
          return [];
        },
        wrapStub,
      );
    const rows = renderRows(table);
    const dom = { class: hasSpans ? undefined : "page-independent-rows" };
    return [schema.nodes.table.create({ dom }, rows), ...others];
  }

  private renderRow(table: PageNode, row: PageNode, isHeader: boolean, level: number): Node[] {
    const inputs: unknown[] = [isHeader, row.state];
    const cells = row.cells!.map((cell, index) => {
      const content = cell.entries.flatMap((id) =>
        this.renderNode(this.model.nodes.get(id)!, level),
      );
      if (index === row.cells!.length - 1) content.push(...renderMissing(row, () => true));
      const warning = describeCellConflict(table, cell);
      inputs.push(cell.columnSpan, cell.rowSpan, warning, ...content);
      return { cell, content, warning };
    });
    return this.cache.getValue(row.id, inputs, () => {
      const rendered = cells.map(({ cell: { columnSpan, rowSpan }, content, warning }) => {
        const dom = {
          colspan: columnSpan > 1 ? String(columnSpan) : undefined,
          rowspan: rowSpan > 1 ? String(rowSpan) : undefined,
          class: warning && "page-cell-conflict",
          title: warning,
        };
        return schema.nodes.cell.create({ tag: isHeader ? "th" : "td", dom }, content);
      });
      const dom = { "data-node": row.id, "data-state": row.state };
      return [schema.nodes.row.create({ tag: "tr", dom }, rendered)];
    });
  }

  renderInline(text: string, marks: readonly Mark[]): Node[] {
    if (marks.length === 0 && !text.includes(OBJECT_CHARACTER)) {
      return text ? [schema.text(text)] : [];
    }
    const boundaries = new Set([text.length, ...marks.flatMap(({ from, to }) => [from, to])]);
    for (const { index } of text.matchAll(/\uFFFC/g)) boundaries.add(index).add(index + 1);
    const content: Node[] = [];
    let from = 0;
    for (const to of [...boundaries].sort((first, second) => first - second)) {
      if (to === from) continue;
      const covering = marks.filter((mark) => mark.from <= from && to <= mark.to);
      const isObject = text[from] === OBJECT_CHARACTER;
      const object = isObject ? covering.findLast((m) => "keel-object" in m.attributes) : undefined;
      let styles = schema.marks.markup.removeFromSet([]);
      for (const mark of covering) {
        if ("keel-object" in mark.attributes) continue;
        const attrs = { type: mark.type, format: getFormat(mark) ?? null };
        styles = schema.marks.markup.create(attrs).addToSet(styles);
      }
      const inline = isObject ? this.renderObject(object) : schema.text(text.slice(from, to));
      content.push(inline.mark(styles));
      from = to;
    }
    return content;
  }

  private renderObject(mark: Mark | undefined): Node {
    const { type = "object", attributes = {} } = mark ?? {};
    const name = attributes.linkend ?? attributes.internalRefId;
    if (!REFERENCE_TYPES.has(type) || (attributes["keel-target"] ?? name) === undefined) {
      const { text, title } = describeObject(type, attributes);
      return schema.nodes.object.create({
        tag: "span",
        text,
        dom: { class: "page-object", title },
      });
    }
    const id = attributes["keel-target"] ?? this.references.findAnchor(name!);
    const target = typeof id === "string" ? this.references.getSummary(id) : id;
    const text = target ? `${target.number} ${target.title}`.trim() : (name ?? "reference");
    const isBroken = target === null || (target ? target.state === "deleted" : false);
    const dom = {
      class: isBroken ? "page-reference broken" : "page-reference",
      title: isBroken ? "The target is not in the manual." : undefined,
      role: "link",
      "data-action": id ? "open" : undefined,
      "data-target": id ?? undefined,
    };
    return schema.nodes.object.create({ tag: "span", text, dom });
  }

  private getNumber(node: PageNode): string {
    return this.references.getSummary(node.id)?.number ?? "";
  }

  /** The peer knows an entry of a DITA map by its topic or its navigation title. */
  private getImplicitTitle(node: PageNode): string {
    const hasSource = ["href", "keyref", "navtitle"].some((name) => name in node.attributes);
    return (hasSource && this.references.getSummary(node.id)?.title) || "Untitled section";
  }

  private hasCaret(node: PageNode, field: Field["field"]): boolean {
    return this.caret !== undefined && isSameField(this.caret, { node: node.id, field });
  }
}

function getNodeAttributes(node: PageNode, role: Role): DomAttributes {
  return {
    // A note whose title is only its severity needs no second caption.
    class:
      isAdmonition(role) && node.label.toLowerCase() === role
        ? `page-${role} page-titled`
        : `page-${role}`,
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
    .filter(({ after }) => isHere(after))
    .map(({ id, type, excerpt }) => {
      const text = `Missing ${describeType(type)}${excerpt ? `: ${excerpt}` : ""}`;
      const dom = { "data-action": "restore", "data-target": id };
      return createStub("page-missing", text, dom, "Restore");
    });
}

function createStub(className: string, text: string, dom: DomAttributes = {}, button = ""): Node {
  return schema.nodes.stub.create({ text, button, dom: { ...dom, class: className } });
}
