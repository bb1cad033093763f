/** Pasting. Content lands at the caret, or after the innermost block that cannot hold it. */
import type { Attributes, NodeId } from "../../api/types";
import { findBody, isContainer } from "../commands/block-commands";
import { deleteSelection } from "../commands/delete-selection";
import type { Draft, Gap } from "../commands/draft";
import { listFormats, setFormats } from "../commands/format-commands";
import { isEmpty } from "../commands/joins";
import { isItem, isList } from "../commands/list-commands";
import { requireAdjacentBlock, requireLoadedChildren } from "../commands/loaded-range";
import { insertSections } from "../commands/section-commands";
import { insertText, moveTailToParagraph } from "../commands/text-commands";
import { createTextPosition, isSameField, type Position } from "../model/anchors";
import { readConditions } from "../model/attributes";
import { findGridCell } from "../model/grid";
import {
  addReuseId,
  getParent,
  getReuseId,
  hasXmlId,
  getSiblingId,
  listLaterSiblings,
  listPath,
  omitIds,
  type PageNode,
} from "../model/page-model";
import { isListCell, listShownChildren } from "../model/selection";
import { getFormat, getRole, holdsText, isAdmonition } from "../model/vocabulary";
import type { LocalNode } from "../sync/intents";
import { getCopiedRole, isPlainText, toNewNode, unwrapEntry, unwrapNode } from "./content";
import type { ClipboardContent, CopiedNode } from "./content";
import { moveCutNode, restoreCut } from "./cut-origin";
import { isAtCellEdge, isOnEmptyCellLine, pasteCells, wouldFuseCellValues } from "./paste-cells";
import { flattenScripts } from "../model/scripts";

/** Replaces the selection. Copies of `cutNodes` move those instead, so references follow. */
export function pasteContent(
  draft: Draft,
  content: ClipboardContent,
  cutNodes: readonly PageNode[] = [],
): void {
  const origin = content.nodes[0]?.cutOrigin;
  if (origin && restoreCut(draft, origin, cutNodes)) return;
  insertContent(draft, content, cutNodes);
  if (draft.hasChanges) draft.refusal ??= content.nodes.find(({ notice }) => notice)?.notice;
}

function insertContent(
  draft: Draft,
  content: ClipboardContent,
  cutNodes: readonly PageNode[],
): void {
  const { text } = content;
  const rows = content.hasParagraphRows && !isAtCellEdge(draft) ? undefined : content.rows;
  const title = rows && content.nodes[0]?.label;
  const isLabel = draft.from.field === "label";
  if (!isLabel && text && getRole(draft.node) === "listing") return insertText(draft, text);
  const onlyEntry = rows?.length === 1 && rows[0]!.length === 1 ? rows[0]![0] : undefined;
  const pastesLine =
    onlyEntry &&
    ((!draft.isCollapsed && isSameField(draft.from, draft.to)) ||
      isOnEmptyCellLine(draft) ||
      (!!title && unwrapNode(onlyEntry).length === 0));
  if (rows && !pastesLine && findGridCell(draft.model, draft.from.node)) {
    pasteCells(draft, rows);
    if (title && draft.hasChanges)
      draft.refusal ??= `The cells were pasted without their title “${title}”.`;
    return;
  }
  const values = content.nodes.filter(
    (node) => !(node.isFragment && isPlainText(node) && !node.text),
  );
  if (wouldFuseCellValues(draft, values))
    return pasteCells(draft, [[{ ...values[0]!, type: "entry", isFragment: false }]]);
  const nodes =
    onlyEntry && !(title && content.nodes[0]!.original)
      ? [...(title ? [{ type: "para", text: title }] : []), ...unwrapEntry(onlyEntry)]
      : content.nodes;
  if (nodes.length === 0) return;
  if (nodes.length > 1 && isListCell(draft.model, draft.node)) {
    draft.refusal = "Nothing was pasted: a list with columns takes one value at a time.";
    return;
  }
  if (
    nodes.every((node) => isPlainText(node) && !node.original) &&
    (isLabel || (nodes.length === 1 && !addsCondition(draft, nodes[0]!)))
  ) {
    if (!isSameField(draft.from, draft.to) && !deleteSelection(draft, "replace")) return;
    if (isLabel && nodes.some((node) => addsCondition(draft, node))) {
      draft.refusal = "A title cannot keep the conditions or flags of the pasted text.";
    }
    return isLabel ? insertText(draft, formatLabel(nodes, text)) : pasteLine(draft, nodes[0]!);
  }
  if (!requireAdjacentBlock(draft, -1) || !requireLoadedChildren(draft)) return;
  if (deleteSelection(draft, "replace")) new BlockPaster(draft, cutNodes).pasteNodes(nodes);
}

/** Whether `line` is whole, and has a condition that does not apply at the caret. */
function addsCondition(draft: Draft, line: CopiedNode): boolean {
  return !line.isFragment && Object.keys(omitInherited(draft, line, draft.from.node)).length > 0;
}

/** Returns the conditions of `block` that `parent` and its ancestors do not have. */
function omitInherited(draft: Draft, block: CopiedNode, parent: NodeId): Attributes {
  const path = listPath(draft.model, parent);
  return Object.fromEntries(
    Object.entries(block.conditions ?? {}).filter(
      ([name, value]) => !path.some(({ attributes }) => attributes[name] === value),
    ),
  );
}

/** A label has no marks. The `plainText` from a page has the words that its markup generates. */
function formatLabel(nodes: CopiedNode[], plainText: string): string {
  const hasMarkup = nodes.some(
    ({ marks, targets }) => targets && marks?.some((mark) => !getFormat(mark)),
  );
  return hasMarkup && plainText
    ? plainText.replace(/[\t\n]+/g, " ")
    : nodes.map(flattenScripts).join(" ");
}

/** Plain text takes the formats of the text that it replaces, as typing does. */
function pasteLine(draft: Draft, { text = "", marks }: CopiedNode): void {
  const { node, from, to } = draft;
  const inheritsFormats = !marks?.length && !draft.isCollapsed && isSameField(from, to);
  const formats = [...listFormats(node, from, false)].filter(
    (format) => inheritsFormats && listFormats(node, to, true).has(format),
  );
  insertText(draft, text, marks);
  const range = { ...draft.from, from: from.offset, to: draft.from.offset };
  if (formats.length > 0) setFormats(draft, range, new Set(formats));
}

class BlockPaster {
  /** The inserted nodes, with what each is a copy of. */
  private readonly copies = new Map<NodeId, CopiedNode>();
  private readonly cutNodes: Map<NodeId, PageNode>;

  constructor(
    private readonly draft: Draft,
    cutNodes: readonly PageNode[],
  ) {
    // A move into deleted content would bring that back, as incomplete.
    this.cutNodes = new Map(
      draft.node.state === "deleted" ? [] : cutNodes.map((node) => [node.id, node]),
    );
  }

  pasteNodes(nodes: CopiedNode[]): void {
    const { draft } = this;
    const sectionIndex = nodes.findIndex((node) => getCopiedRole(node) === "section");
    const blocks = sectionIndex < 0 ? nodes : nodes.slice(0, sectionIndex);
    const sections = nodes.slice(blocks.length);
    const { id } = draft.node;
    const gap =
      draft.from.field === "label"
        ? this.pasteAtLabel(blocks)
        : this.pasteInText(blocks, sections.length === 0);
    if (sections.length > 0) {
      insertSections(draft, gap, sections[0]!.sectionDepth!, (sectionGap, type) => {
        const convertType = (node: CopiedNode) =>
          node.sectionDepth === undefined || this.findCutNode(node) ? node : { ...node, type };
        return this.insertBlocks(sectionGap, sections.map(convertType)).after!;
      });
    }
    this.redirectReferences();
    // The pasted blocks replace an empty line.
    const node = draft.getNode(id);
    if (
      isLine(node) &&
      isEmpty(draft, node) &&
      node.parent === gap.parent &&
      draft.from.node !== id
    ) {
      draft.applyOperation({ op: "delete", node: id });
    }
  }

  private pasteAtLabel(blocks: CopiedNode[]): Gap {
    const { node, from, model } = this.draft;
    const isBefore = from.offset === 0 && this.draft.indexOf(from) > 0;
    let gap: Gap = { parent: findBody(this.draft, node).id, after: null };
    if (!node.isSection || (isBefore && blocks.length === 0)) {
      gap = { parent: node.parent!, after: isBefore ? getSiblingId(model, node, -1) : node.id };
    }
    return this.insertBlocks(gap, wrapItems(blocks));
  }

  /** Returns the gap after the blocks. `isLast` tells that no section follows them. */
  private pasteInText(copies: CopiedNode[], isLast: boolean): Gap {
    const { draft } = this;
    draft.setCaret({ ...draft.from, node: draft.createEntry(draft.from.node) });
    const item = this.findItem(copies);
    const inherited = item && readConditions(listPath(draft.model, item.parent!));
    let blocks = item ? convertToItems(copies, item.type, inherited) : wrapItems(copies);
    const [first] = blocks;
    const isCopied = ({ original, type }: CopiedNode) =>
      (this.cutNodes.get(original?.node ?? "")?.type ?? type) !== type;
    const isReferable = ({ original }: CopiedNode) => {
      const node = this.cutNodes.get(original!.node)!;
      return hasXmlId(node) || getRole(node) === "item";
    };
    if (blocks.filter(isCopied).some(isReferable)) {
      draft.refusal =
        "This list has another kind of item, so the cut text was copied: its history and the references to it stay with the deleted original.";
    }
    const reuseId = isLine(draft.node) && getReuseId(draft.node);
    // An emptied line that others refer to takes the first pasted line, and so keeps its id.
    const keepsLine =
      (hasXmlId(draft.node) || !!reuseId) && first && !first.conditions && !this.findCutNode(first);
    const fillsFrame =
      !draft.node.text &&
      (isLine(draft.node)
        ? keepsLine
        : !first?.original && !(first && addsCondition(draft, first)));
    const isSameItem =
      item?.id === draft.node.id &&
      first?.type === item.type &&
      item.text !== "" &&
      draft.from.offset === item.text.length;
    if (first && (isPlainText(first) || isSameItem) && (first.isFragment || fillsFrame)) {
      insertText(draft, first.text ?? "", first.marks);
      const caret = draft.from;
      this.insertBlocks({ parent: caret.node, after: null }, blocks.shift()!.children ?? []);
      if (blocks.length > 0) draft.setCaret(caret);
      if (fillsFrame && reuseId) blocks = blocks.map((block) => addReuseId(block, reuseId));
    }
    const { gap, tail } = this.openGap(item, blocks);
    const last = blocks.at(-1);
    const fragment =
      tail && isLast && last?.isFragment && isPlainText(last) ? blocks.pop() : undefined;
    const end = this.insertBlocks(gap, blocks);
    if (fragment) {
      draft.setCaret(createTextPosition(tail!, 0));
      insertText(draft, fragment.text ?? "", fragment.marks);
    }
    return end;
  }

  /** Returns the step or list item at the caret, if `blocks` are to become its siblings. */
  private findItem(blocks: CopiedNode[]): PageNode | undefined {
    const { node, model } = this.draft;
    const parent = getParent(model, node);
    const hasItems = blocks.some((block) =>
      ["item", "steps", "list"].includes(getCopiedRole(block)),
    );
    if (blocks.length === 0 || !(hasItems || blocks.every(isPlainText))) return undefined;
    if (isItem(node)) return node;
    // An imported step holds its text in a first paragraph, which stands for it.
    const isLeading = isLine(node) && !parent?.text && getSiblingId(model, node, -1) === null;
    return isItem(parent) && isLeading && (hasItems || node.type === "cmd") ? parent : undefined;
  }

  /** Makes room for `blocks` at the caret. `tail` is the node with the text after it. */
  private openGap(item: PageNode | undefined, blocks: CopiedNode[]): { gap: Gap; tail?: NodeId } {
    const { draft } = this;
    const { node, from, model } = draft;
    const path = listPath(model, node.id);
    const hasTail = from.offset < node.text.length;
    const isAtStart = from.offset === 0 && (hasTail || node.children.length > 0);
    const holder = path.find(
      (other) => !(other === node && isItem(node) && isAtStart) && canHold(other, blocks, node),
    );
    const parent = item?.parent ?? (holder ?? path.at(-1)!).id;
    if (parent === node.id) {
      const tail = !hasTail
        ? undefined
        : isItem(node)
          ? draft.splitText(from)
          : moveTailToParagraph(draft);
      return { gap: { parent, after: null }, tail };
    }
    const block = path.find((other) => other.parent === parent)!;
    const isDirect = block.id === node.id;
    if (isAtStart && draft.fields[draft.indexOf(from) - 1] === draft.findFieldBefore(block.id)) {
      return {
        gap: { parent, after: getSiblingId(model, block, -1) },
        tail: isDirect && isLine(node) ? node.id : undefined,
      };
    }
    if (hasTail && !isDirect && item?.id === node.parent && this.canSplitItem(item)) {
      return { gap: { parent, after: block.id }, tail: this.splitItem(item) };
    }
    const canSplit = hasTail && isDirect && isLine(node) && node.state === "live";
    return { gap: { parent, after: block.id }, tail: canSplit ? draft.splitText(from) : undefined };
  }

  private canSplitItem(item: PageNode): boolean {
    const { model, node } = this.draft;
    const moved = [node, ...listLaterSiblings(model, node)];
    return !item.window && moved.every(({ state }) => state === "live");
  }

  /** Moves what follows the caret in an imported `item` to a new one, and returns the tail. */
  private splitItem({ id, parent, type, attributes }: PageNode): NodeId {
    const { draft } = this;
    const tail = draft.splitText(draft.from);
    const next = draft.insertNode(parent!, id, { type, attributes: omitIds(attributes) });
    draft.moveNodesForward(listLaterSiblings(draft.model, draft.node), next.id, null);
    return tail;
  }

  /** Puts the caret at the end of `blocks`, and returns the gap after them. */
  private insertBlocks(gap: Gap, blocks: CopiedNode[]): Gap {
    // In reverse order no insertion depends on another, so that all are one edit.
    const [last] = blocks.toReversed().map((block) => this.insertBlock(gap, block));
    if (last === undefined) return gap;
    this.draft.setCaret(this.findEnd(this.draft.getNode(last)) ?? this.draft.from);
    return { parent: gap.parent, after: last };
  }

  private insertBlock({ parent, after }: Gap, block: CopiedNode): NodeId {
    const cutNode = this.findCutNode(block);
    if (cutNode) {
      moveCutNode(this.draft, this.cutNodes, { node: cutNode.id, parent, after });
      this.draft.addMissingAttributes(cutNode, omitInherited(this.draft, block, parent));
      return cutNode.id;
    }
    const movesChildren =
      !block.original && this.holdsCutNode(block) && getCopiedRole(block) !== "table";
    const inserted = this.draft.insertNode(
      parent,
      after,
      toNewNode(movesChildren ? { ...block, children: [] } : block),
    );
    const { id } = inserted;
    this.recordCopies(inserted, block);
    if (movesChildren) this.insertBlocks({ parent: id, after: null }, block.children!);
    return id;
  }

  private recordCopies({ id, children }: LocalNode, block: CopiedNode): void {
    this.copies.set(id, block);
    children.forEach((child, index) => this.recordCopies(child, block.children![index]!));
  }

  /** A cross-reference to a node that was copied with it leads to the copy of that node. */
  private redirectReferences(): void {
    const copyIds = new Map([...this.copies].map(([id, { original }]) => [original?.node, id]));
    for (const [id, { marks = [], targets = [] }] of this.copies) {
      marks.forEach(({ from, to, type, attributes }, index) => {
        const target = copyIds.get(targets[index] ?? "");
        if (
          target === undefined ||
          attributes["keel-object"] !== "" ||
          !/^(xref|internalRef)$/.test(type)
        )
          return;
        this.draft.removeMarks(id, from, to, type);
        const reference = {
          type: "xref",
          attributes: { "keel-object": "", "keel-target": target },
        };
        this.draft.addMark(id, from, to, reference);
      });
    }
  }

  private findCutNode({ original, type }: CopiedNode): PageNode | undefined {
    const node = this.cutNodes.get(original?.node ?? "");
    return node?.type === type ? node : undefined;
  }

  private holdsCutNode({ children = [] }: CopiedNode): boolean {
    return children.some((child) => this.findCutNode(child) || this.holdsCutNode(child));
  }

  private findEnd(node: PageNode): Position | undefined {
    for (const child of listShownChildren(this.draft.model, node).toReversed()) {
      const end = getRole(child) === "hidden" ? undefined : this.findEnd(child);
      if (end) return end;
    }
    if (node.text || (holdsText(getRole(node)) && node.children.length === 0))
      return createTextPosition(node.id, node.text.length);
    return node.isSection ? this.draft.getEnd({ node: node.id, field: "label" }) : undefined;
  }
}

function isLine(node: PageNode): boolean {
  return getRole(node) === "paragraph" || isItem(node);
}

function canHold(parent: PageNode, blocks: CopiedNode[], caretNode: PageNode): boolean {
  const role = getRole(parent);
  const roles = blocks.map(getCopiedRole);
  if (isContainer(parent) || role === "item") return true;
  if (isList(parent) && parent.id === caretNode.parent) return true; // Before the caret's step.
  if (blocks.length === 0) return false;
  if (isAdmonition(role)) return !roles.some(isAdmonition);
  if (role === "entry") return !roles.includes("table");
  // Whatever holds the caret's paragraph can hold more of them.
  return (
    parent.id === caretNode.parent &&
    [getRole(caretNode), ...roles].every((other) => other === "paragraph")
  );
}

/**
 * A list gives its items, which take over those of its conditions that are not `inherited`.
 * A titled one keeps its title, as an item before them.
 */
function convertToItems(
  blocks: CopiedNode[],
  type: string,
  inherited: Attributes = {},
): CopiedNode[] {
  return blocks.flatMap((block) => {
    const role = getCopiedRole(block);
    if (role !== "steps" && role !== "list")
      return role === "item" || isPlainText(block) ? { ...block, type } : block;
    const items = block.children!.map((child) =>
      getCopiedRole(child) === "item" ? { ...child, type } : child,
    );
    const conditions = Object.fromEntries(
      Object.entries(block.conditions ?? {}).filter(([name, value]) => inherited[name] !== value),
    );
    if (block.label) items.unshift({ type, text: block.label });
    return items.map((item) => ({
      ...item,
      conditions,
      attributes: { ...conditions, ...item.attributes },
    }));
  });
}

/** Puts a list around each run of items. */
function wrapItems(blocks: CopiedNode[]): CopiedNode[] {
  const wrapped: CopiedNode[] = [];
  blocks.forEach((block, index) => {
    if (getCopiedRole(block) !== "item") wrapped.push(block);
    else if (blocks[index - 1]?.type === block.type) wrapped.at(-1)!.children!.push(block);
    else
      wrapped.push({
        type: /step/i.test(block.type) ? "procedure" : "itemizedlist",
        children: [block],
      });
  });
  return wrapped;
}
