/**
 * Reads pasted HTML as nodes. It is parsed in an inert document, and only its text, structure and embedded pictures
 * are taken: nothing of it is ever attached to the page.
 */
import { parseDataUrl } from "../pictures/upload";
import type { NewNode } from "../../api/types";
import { computeBounds, createSpanAttributes, getColumnName, layOutEntries } from "../model/grid";
import { cleanText, createTable, toNewNode, type CopiedNode } from "./content";
import { IGNORED_TAGS, parseLines } from "./html-inline";
import { parseStyledHtml } from "./html-styles";
import { flattenScripts } from "../model/scripts";

const ROMAN_NUMERALS = "i ii iii iv v vi vii viii ix x xi xii".split(" ");
const BLOCK_TAGS =
  "p,div,h1,h2,h3,h4,h5,h6,ul,ol,li,table,pre,blockquote,section,article,dl,dt,dd,hr,details," +
  "summary,figure,figcaption,header,footer,main,nav,aside,address,center,fieldset,legend,[data-block]";
const SHORT_ROW_NOTICE =
  "The first pasted row lacked cells, so it was put in the last columns. Check its values.";

/** A block, with the outline level of a heading or the level of a word processor's list item. */
interface Block extends CopiedNode {
  headingLevel?: number;
  listItem?: { level: number; number: number | undefined; hasDigits: boolean; markerType?: string };
}

export function parseHtml(html: string): CopiedNode[] {
  const body = parseStyledHtml(html);
  // Google Sheets copies one cell without a table.
  const cell = body.querySelector("span[data-sheets-root], span[data-sheets-value]");
  if (cell && !cell.closest("table")) return [createTable([[parseContainer("entry", body)]])];
  const blocks = parseBlocks(body);
  const only = blocks.length === 1 ? blocks[0] : undefined;
  return only?.headingLevel ? [toNewNode(only)] : nestSections(blocks);
}

/** Whether `html` has text that is struck out or hidden, which its plain text shows as valid. */
export function hasRemovedText(html: string): boolean {
  return parseStyledHtml(html).querySelector("[data-removed]") !== null;
}

function parseBlocks(parent: Element): Block[] {
  const blocks: Block[] = [];
  let inline: ChildNode[] = [];
  const endParagraph = () => {
    blocks.push(...parseParagraph(inline));
    inline = [];
  };
  for (const child of parent.childNodes) {
    if (child instanceof Element && IGNORED_TAGS.test(child.localName)) continue;
    if (
      child instanceof Element &&
      (child.matches(BLOCK_TAGS) || child.querySelector(BLOCK_TAGS))
    ) {
      endParagraph();
      for (const block of parseBlock(child)) blocks.push(block);
    } else {
      inline.push(child);
    }
  }
  endParagraph();
  return markContinuations(nestListItems(blocks));
}

function parseBlock(element: Element): Block[] {
  const tag = element.localName;
  if (element instanceof HTMLTableElement) return element.rows.length ? [parseTable(element)] : [];
  if (tag === "ul" || tag === "ol") return parseLists(element);
  if (tag === "pre") return [{ type: "programlisting", text: readListing(element) }];
  if (/^h[1-6]$/.test(tag)) {
    return parseLeadingLine(element, { headingLevel: Number(tag[1]) });
  }
  // Word writes a list as paragraphs, each with its level in a style and its marker as text.
  const level = /mso-list:\s*l\d+ level(\d+)/.exec(
    element.getAttribute("data-word-list") ?? "",
  )?.[1];
  const marker = element.querySelector("[data-word-list]");
  // A column of item numbers has paragraphs with nothing but their marker.
  const isCellNumber =
    element.closest("td, th") && element.textContent.trim() === marker?.textContent.trim();
  if (level && !isCellNumber && !hasWords(marker?.textContent ?? "")) {
    const number = parseMarker(marker?.textContent.trim() ?? "");
    const hasDigits = /\d/.test(marker?.textContent ?? "");
    const letter = /^\W*([a-hj-uw-z])[.)]\s*$/i.exec(marker?.textContent ?? "")?.[1];
    const markerType = letter && (letter === letter.toLowerCase() ? "a" : "A");
    marker?.remove();
    return parseLeadingLine(element, {
      listItem: { level: +level, number, hasDigits, markerType },
    });
  }
  if (element.querySelector(BLOCK_TAGS)) return parseBlocks(element);
  return parseParagraph([element]);
}

/** The first line of `element` is the heading or list item `kind`, and the others are its paragraphs. */
function parseLeadingLine(
  element: Element,
  kind: Pick<Block, "headingLevel" | "listItem">,
): Block[] {
  const [first, ...children] = parseLines([element]).map((line) => ({ type: "para", ...line }));
  if (!first) return [];
  return kind.listItem ? [{ ...first, ...kind, children }] : [{ ...first, ...kind }, ...children];
}

function readListing(listing: Element): string {
  for (const lineBreak of listing.querySelectorAll("br")) lineBreak.replaceWith("\n");
  for (const block of listing.querySelectorAll(BLOCK_TAGS)) {
    if (/[^\n]$/.test(block.previousSibling?.textContent ?? "")) block.before("\n");
    const continuesLine = /^[^\n]/.test(block.nextSibling?.textContent ?? "");
    if (continuesLine && !block.textContent.endsWith("\n")) block.after("\n");
  }
  return cleanText(listing.textContent);
}

/** Returns a paragraph for each line of `nodes`, and then the pictures whose content the HTML holds. */
function parseParagraph(nodes: ChildNode[]): Block[] {
  const paragraphs = parseLines(nodes).map((line) => ({ type: "para", ...line }));
  const pictures = nodes
    .flatMap((node) => (node instanceof Element ? [node, ...node.querySelectorAll("img")] : []))
    .filter((element) => element.matches("img[src^='data:']"))
    .map((image) => ({ type: "image", file: parseDataUrl(image.getAttribute("src")!) }));
  return [...paragraphs, ...pictures];
}

/** Makes the first paragraph of `element` the text of a node, and the other blocks its children. */
function parseContainer(type: string, element: Element): NewNode {
  const blocks = parseBlocks(element);
  const first = blocks[0]?.type === "para" ? blocks.shift() : undefined;
  const container: NewNode = { ...(first && toNewNode(first)), type, children: [] };
  for (const block of blocks) appendToItem(container, block);
  return container;
}

/** Whether `marker` is a label such as "WARNING:", which a list's own numbering would not replace. */
function hasWords(marker: string): boolean {
  return (marker.match(/\p{L}{2,}/gu) ?? []).some((word) => !/^([ivxl]+|(.)\2+)$/i.test(word));
}

/** Returns the value of a marker such as "3.", "2.3" or "(c)", or undefined for a bullet. */
function parseMarker(marker: string): number | undefined {
  const digits = /(\d+)\W*$/.exec(marker)?.[1];
  if (digits) return Number(digits);
  const letters = /([a-z]+)[.)]$/i.exec(marker)?.[1]?.toLowerCase();
  if (!letters) return undefined;
  return ROMAN_NUMERALS.indexOf(letters) + 1 || Number.parseInt(letters[0]!, 36) - 9;
}

const NUMERATIONS = new Map([
  ["a", "loweralpha"],
  ["A", "upperalpha"],
  ["i", "lowerroman"],
  ["I", "upperroman"],
]);

/** Without a `start`, the list has bullets. `markerType` is the `type` of an HTML `ol`. */
function createList(start: number | undefined, markerType = ""): NewNode {
  if (start === undefined) return { type: "itemizedlist", children: [] };
  const numeration = NUMERATIONS.get(markerType);
  return {
    type: numeration ? "orderedlist" : "procedure",
    attributes: {
      ...(start !== 1 && { startingnumber: String(start) }),
      ...(numeration && { numeration }),
    },
    children: [],
  };
}

/** A list that starts where the previous one ended keeps doing so when steps are added. */
function markContinuations(blocks: Block[]): Block[] {
  let nextNumber: number | undefined;
  for (const block of blocks) {
    if (block.headingLevel) nextNumber = undefined;
    if (block.type !== "procedure") continue;
    const { startingnumber = 1, continuation } = block.attributes!;
    const start = continuation ? (nextNumber ?? 1) : Number(startingnumber);
    if (start === nextNumber) block.attributes = { continuation: "continues" };
    nextNumber = start + block.children!.length;
  }
  return blocks;
}

const getItemType = (list: NewNode) => (list.type === "procedure" ? "step" : "listitem");

/** A step holds its substeps directly. */
function appendToItem(item: NewNode, block: NewNode): void {
  const isSubsteps = item.type === "step" && block.type === "procedure";
  item.children!.push(...(isSubsteps ? block.children! : [block]));
}

/** Each jump in the numbering starts a list. Text outside the items becomes paragraphs. */
function parseLists(element: Element): NewNode[] {
  const blocks: NewNode[] = [];
  const ordered = element instanceof HTMLOListElement ? element : undefined;
  const countsDown = ordered?.reversed && !ordered.hasAttribute("start");
  let number = countsDown ? element.childElementCount : ordered?.start;
  let list: NewNode | undefined;
  for (const child of element.childNodes) {
    const previous = list?.children!.at(-1);
    if (!(child instanceof Element)) {
      (previous?.children ?? blocks).push(...parseParagraph([child]));
    } else if (previous && child.matches("ul,ol")) {
      for (const block of parseLists(child)) appendToItem(previous, block);
    } else {
      const value =
        ordered && child.hasAttribute("value") ? (child as HTMLLIElement).value : number;
      if (!list || value !== number || ordered?.reversed)
        blocks.push((list = createList(value, ordered?.type)));
      list.children!.push(parseContainer(getItemType(list), child));
      number = value === undefined ? undefined : value + (ordered!.reversed ? -1 : 1);
    }
  }
  return blocks;
}

function nestListItems(blocks: Block[]): Block[] {
  let index = 0;
  /** Returns the level of the next item, which other blocks may precede, or 0 if a heading does. */
  const findNextLevel = () => {
    let next = index;
    while (blocks[next] && !blocks[next]!.listItem && !blocks[next]!.headingLevel) next++;
    return blocks[next]?.listItem?.level ?? 0;
  };
  const readList = (isNested: boolean): NewNode => {
    const { level, number, markerType } = blocks[index]!.listItem!;
    // Substeps are lettered by their depth.
    const list = createList(number, isNested ? "" : markerType);
    while (index < blocks.length) {
      const { text, marks, children, listItem } = blocks[index]!;
      const previous = list.children!.at(-1)!;
      if (!listItem) {
        // A note between substeps stays in their step. One between steps ends the list.
        if (findNextLevel() < (isNested ? level : level + 1)) break;
        previous.children!.push(blocks[index++]!);
      } else if (listItem.level > level) {
        appendToItem(previous, readList(true));
      } else if (listItem.level < level || typeof listItem.number !== typeof number) {
        break;
      } else if (
        listItem.hasDigits &&
        previous &&
        listItem.number !== number! + list.children!.length
      ) {
        break; // The numbering starts again.
      } else {
        list.children!.push({ type: getItemType(list), text, marks, children });
        index++;
      }
    }
    return list;
  };
  const result: Block[] = [];
  while (index < blocks.length)
    result.push(blocks[index]!.listItem ? readList(false) : blocks[index++]!);
  return result;
}

function nestSections(blocks: Block[]): CopiedNode[] {
  const root: CopiedNode[] = [];
  const open: { level: number; children: CopiedNode[] }[] = [];
  for (const block of blocks) {
    const level = block.headingLevel;
    while (level && (open.at(-1)?.level ?? 0) >= level) open.pop();
    const siblings = open.at(-1)?.children ?? root;
    const children: NewNode[] = [];
    siblings.push(
      level
        ? { type: "section", label: flattenScripts(block), children, sectionDepth: Infinity }
        : block,
    );
    if (level) open.push({ level, children });
  }
  return root;
}

/** Spans become the attributes of a CALS table: `morerows`, and columns named by `colspec` nodes. */
function parseTable(table: HTMLTableElement): CopiedNode {
  const readEntry = (cell: HTMLTableCellElement) => {
    // A span ends with its group of rows, and 0 means up to there.
    const row = cell.parentElement as HTMLTableRowElement;
    const maxSpan =
      cell.rowSpan === 1
        ? 1
        : (row.parentElement as HTMLTableSectionElement).rows.length - row.sectionRowIndex;
    const rowSpan = Math.min(cell.rowSpan || maxSpan, maxSpan);
    return { cell, attributes: { rowspan: String(rowSpan), colspan: String(cell.colSpan) } };
  };
  const [firstRow = [], ...otherRows] = Array.from(table.rows, (row) =>
    Array.from(row.cells, readEntry),
  );
  // A browser omits the cells before the start of the selection.
  const countColumns = (entries: (typeof firstRow)[]) =>
    layOutEntries(entries).reduce(
      (count, cell) => Math.max(count, cell.columnIndex + cell.columnSpan),
      0,
    );
  const omittedCount =
    firstRow.length > 0 ? Math.max(0, countColumns(otherRows) - countColumns([firstRow])) : 0;
  const cells = layOutEntries([
    firstRow.map((entry) => ({ ...entry, minColumnIndex: omittedCount })),
    ...otherRows,
  ]);
  const rows = Array.from(table.rows, (): CopiedNode => ({ type: "row", children: [] }));
  rows[0]!.children!.push(
    ...Array.from({ length: omittedCount }, () => ({ type: "entry", isFragment: true })),
  );
  for (const area of cells) {
    const entry = {
      ...parseContainer("entry", area.entry.cell),
      attributes: createSpanAttributes(area),
    };
    rows[area.rowIndex]!.children!.push(entry);
  }
  const length = cells.some(({ columnSpan }) => columnSpan > 1)
    ? computeBounds(cells).columnSpan
    : 0;
  const columns = Array.from({ length }, (_, index) => {
    return { type: "colspec", attributes: { colname: getColumnName(index) } };
  });
  const firstBodyIndex = Array.from(table.rows).findIndex((row) =>
    Array.from(row.cells).some(({ localName }) => localName !== "th"),
  );
  let headingRowCount = table.tHead?.rows.length ?? Math.max(0, firstBodyIndex);
  // A span cannot leave a `thead`, so that ends before the first row whose span would.
  for (const { rowIndex, rowSpan } of cells.toReversed()) {
    if (rowIndex < headingRowCount && rowIndex + rowSpan > headingRowCount)
      headingRowCount = rowIndex;
  }
  const heading = rows.splice(0, headingRowCount);
  const head = heading.length > 0 ? [{ type: "thead", children: heading }] : [];
  const label = parseLines(table.caption ? [table.caption] : [])
    .map(flattenScripts)
    .join("; ");
  const notice = omittedCount > 0 ? SHORT_ROW_NOTICE : undefined;
  return { type: "table", label, children: [...columns, ...head, ...rows], notice };
}
