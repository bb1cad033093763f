/** What the clipboard holds, as nodes. */
import type { Attributes, Mark, NewNode, NodeId } from "../../api/types";
import { createEmptyNode, omitIds } from "../model/page-model";
import { getRole, type Role } from "../model/vocabulary";
import type { CutOrigin } from "./cut-origin";
import { flattenScripts } from "../model/scripts";

export interface CopiedNode extends NewNode {
  children?: CopiedNode[];
  /** The node that this is a whole copy of. */
  original?: { node: NodeId };
  /** Only a part of its text was selected, so it continues the text that it is pasted into. */
  isFragment?: boolean;
  /** Present on a section: its depth in the manual, or Infinity if it is from another program. */
  sectionDepth?: number;
  /** For each of `marks`, the node that it refers to. */
  targets?: (NodeId | null)[];
  /** What a cell shows of content that is written elsewhere. */
  reusedText?: string;
  /** The attributes that qualify or supply its text. Those of a cell include its row's. */
  conditions?: Attributes;
  /** The content of a picture from another program, until it is stored. */
  file?: File;
  /** Present on the first node of a cut. */
  cutOrigin?: CutOrigin;
  /** Present on a cut cell: the entries and paragraphs in it that have an XML id, and so stay. */
  idHolders?: { node: NodeId }[];
  /** What the user must check once this is pasted. */
  notice?: string;
}

export interface ClipboardContent {
  nodes: CopiedNode[];
  /** What a listing takes instead. */
  text: string;
  /** The rows of entries that a table takes instead, if the content can be read as cells. */
  rows?: CopiedNode[][];
  /** Whether `rows` are the paragraphs of another program, which can also go into one cell. */
  hasParagraphRows?: boolean;
}

/** XML cannot hold the control characters, and U+FFFC needs a mark to mean anything. */
// eslint-disable-next-line no-control-regex
const INVALID_CHARACTERS = /[\u0000-\u0008\u000B\u000C\u000E-\u001F\uFFFC\uFFFE\uFFFF]/g;
/**
 * A field and its terminator. A spreadsheet quotes a field that has a tab or a line break. A quote
 * that is alone in its field is a ditto mark.
 */
const FIELD = /(?:"(?! *[\t\n])((?:[^"\t\n]|"")*[\t\n](?:[^"]|"")*)"|([^\t\n]*))([\t\n])/gy;

export function cleanText(text: string): string {
  return text
    .toWellFormed()
    .replace(/\r\n?|[\v\f\u2028\u2029]/g, "\n")
    .replace(INVALID_CHARACTERS, "");
}

/** `nodes` are from the page or from HTML. Without any, `plainText` is read. */
export function createContent(nodes: CopiedNode[], plainText: string): ClipboardContent {
  const text = cleanText(plainText);
  if (nodes.length === 0) return parsePlainText(text);
  if (nodes.every((node) => isPlainText(node) && node.isFragment === undefined)) {
    if (nodes.some((node) => node.text?.includes("\t") && !node.marks?.length)) {
      const content = parsePlainText(nodes.map(flattenScripts).join("\n"));
      if (content.nodes[0]?.type === "table") return { ...content, text };
    }
    if (nodes.length === 1) return { nodes: [restoreOuterSpaces(nodes[0]!, text)], text };
    return { nodes, text, rows: listParagraphRows(nodes, text), hasParagraphRows: true };
  }
  const isTable = nodes.length === 1 && getCopiedRole(nodes[0]!) === "table";
  return { nodes, text, rows: isTable ? listRows(nodes[0]!) : undefined };
}

/** Only `text` has the empty lines, as separators that are longer than the others. */
function listParagraphRows(nodes: CopiedNode[], text: string): CopiedNode[][] {
  const separators = text.trim().match(/\n\s*/g) ?? [];
  const lengths = separators.map((separator) => separator.split("\n").length - 1);
  const minLength = lengths.reduce((first, second) => Math.min(first, second), Infinity);
  return nodes.flatMap((node, index) => {
    const length = lengths.length === nodes.length - 1 ? lengths[index] : undefined;
    const emptyCount = length ? Math.ceil(length / minLength) - 1 : 0;
    const emptyRows = Array.from({ length: emptyCount }, () => [{ type: "entry" }]);
    return [[{ ...node, type: "entry" }], ...emptyRows];
  });
}

/** HTML does not say whether the spaces around a few copied words were selected, but `text` does. */
function restoreOuterSpaces(node: CopiedNode, text: string): CopiedNode {
  const isMissing = (space: RegExp) => space.test(text) && !space.test(node.text ?? "");
  const [before, after] = [/^[ \u00A0]/, /[ \u00A0]$/].map((space) =>
    isMissing(space) ? " " : "",
  );
  const shift = before!.length;
  const marks = node.marks?.map((mark) => ({
    ...mark,
    from: mark.from + shift,
    to: mark.to + shift,
  }));
  return { ...node, text: before + (node.text ?? "") + after, marks };
}

function getMarkId({ attributes }: Mark): string | undefined {
  return attributes.id ?? attributes["xml:id"] ?? attributes["keel-alias"];
}

/** Returns the XML ids of the phrases in `node` and its descendants. */
export function listMarkIds({
  marks = [],
  children = [],
}: Pick<CopiedNode, "marks" | "children">): string[] {
  return [...marks.flatMap((mark) => getMarkId(mark) ?? []), ...children.flatMap(listMarkIds)];
}

/** Returns `nodes` without the XML ids `usedIds`, which other phrases have; by default without any. */
export function omitMarkIds(
  nodes: CopiedNode[],
  usedIds = new Set(nodes.flatMap(listMarkIds)),
): CopiedNode[] {
  return nodes.map((node) => ({
    ...node,
    marks: node.marks?.map((mark) =>
      usedIds.has(getMarkId(mark) ?? "") ? { ...mark, attributes: omitIds(mark.attributes) } : mark,
    ),
    children: node.children && omitMarkIds(node.children, usedIds),
  }));
}

export function getCopiedRole({ type, attributes = {}, sectionDepth }: CopiedNode): Role {
  return sectionDepth === undefined
    ? getRole(createEmptyNode("", null, type, attributes))
    : "section";
}

/** Whether `node` is one line of text, whose type does not matter. */
export function isPlainText(node: CopiedNode): boolean {
  return (
    !node.children?.length && !node.label && ["paragraph", "item"].includes(getCopiedRole(node))
  );
}

export function countFiles(nodes: CopiedNode[]): number {
  return nodes.reduce(
    (sum, { file, children = [] }) => sum + (file ? 1 : 0) + countFiles(children),
    0,
  );
}

export function toNewNode({ type, label, text, marks, attributes, children }: CopiedNode): NewNode {
  return { type, label, text, marks, attributes, children: children?.map(toNewNode) };
}

/** Returns the label and text of `node` as paragraphs, and then its children. */
export function unwrapNode(node: CopiedNode): CopiedNode[] {
  const { label, marks, isFragment, children = [] } = node;
  const text = node.text || node.reusedText;
  const lines = [
    { type: "para", text: label },
    { type: "para", text, marks, isFragment },
  ];
  return [...lines.filter((line) => line.text), ...children];
}

/** As `unwrapNode`, and each block takes over the conditions of `entry`, unless `inherited` has them all. */
export function unwrapEntry(entry: CopiedNode, inherited: Attributes = {}): CopiedNode[] {
  const { conditions = {} } = entry;
  const addsCondition = Object.entries(conditions).some(
    ([name, value]) => inherited[name] !== value,
  );
  return unwrapNode(entry).map((block) =>
    addsCondition
      ? { ...block, conditions, attributes: { ...conditions, ...block.attributes } }
      : block,
  );
}

export function createTable(rows: CopiedNode[][]): CopiedNode {
  return { type: "table", children: rows.map((children) => ({ type: "row", children })) };
}

export function listRows(node: CopiedNode): CopiedNode[][] {
  const { children = [] } = node;
  return getCopiedRole(node) === "row" ? [children] : children.flatMap(listRows);
}

/** Lines become paragraphs, or a table if each has the same number of tabs. */
function parsePlainText(text: string): ClipboardContent {
  const rows: CopiedNode[][] = [[]];
  for (const [, quoted, plain, end] of (text.endsWith("\n") ? text : `${text}\n`).matchAll(FIELD)) {
    const value = plain ?? quoted!.replaceAll('""', '"').replace(/\t+/g, " ");
    const [firstLine = "", ...otherLines] = value.split("\n").filter((line) => line !== "");
    const children = otherLines.map((line) => ({ type: "para", text: line }));
    rows.at(-1)!.push({ type: "entry", text: firstLine, children });
    if (end === "\n") rows.push([]);
  }
  rows.pop();
  const isTable =
    rows.length > 1 && rows.every(({ length }) => length > 1 && length === rows[0]!.length);
  const paragraphs = text.split("\n").flatMap((line) => (line ? { type: "para", text: line } : []));
  return {
    nodes: isTable ? [createTable(rows)] : paragraphs,
    text,
    rows: /[\t\n]/.test(text) ? rows : undefined,
  };
}
