/** Writes the selection for other programs, as the page shows it. */
import { DOMSerializer, type Fragment } from "prosemirror-model";
import { Transform } from "prosemirror-transform";
import { computeBounds, layOutEntries, type GridCell } from "../model/grid";
import type { PageModel } from "../model/page-model";
import type { Editor } from "../view/editor";
import { decorateGeneratedText, type GeneratedWords } from "../view/generated-text";
import { schema, type DomAttributes } from "../view/schema";
import { formatScript } from "../model/scripts";

export interface Serialized {
  dom: HTMLElement;
  text: string;
}

export function serializeSelection(editor: Editor, model: PageModel): Serialized {
  const { from, to } = editor.view.state.selection;
  const { doc, mapping } = insertGeneratedWords(editor, model, from, to);
  const slice = doc.slice(mapping.map(from, -1), mapping.map(to), true);
  const { dom } = editor.view.serializeForClipboard(slice);
  convertStyles(dom);
  return { dom, text: formatPlainText(dom).replace(/\n$/, "") };
}

/** Returns a rectangle of cells as HTML and as tab-separated text. */
export function serializeCells(editor: Editor, model: PageModel, cells: GridCell[]): Serialized {
  const { doc } = insertGeneratedWords(editor, model, 0, Infinity);
  const contents = new Map<string | undefined, Fragment>();
  doc.descendants((node) => {
    contents.set((node.attrs.dom as DomAttributes)["data-node"], node.content);
    return !node.isTextblock;
  });
  const bounds = computeBounds(cells);
  const dom = document.createElement("div");
  const table = dom.appendChild(document.createElement("table"));
  const rows = Array.from({ length: bounds.rowSpan }, () => {
    return { element: table.insertRow(), values: [] as string[] };
  });
  for (const { entries, rowIndex, columnIndex, rowSpan, columnSpan } of cells) {
    const { element, values } = rows[rowIndex - bounds.rowIndex]!;
    const cell = Object.assign(element.insertCell(), { rowSpan, colSpan: columnSpan });
    for (const content of entries.flatMap((id) => contents.get(id) ?? [])) {
      if (cell.hasChildNodes()) cell.append(" ");
      cell.append(DOMSerializer.fromSchema(schema).serializeFragment(content));
    }
    convertStyles(cell);
    values[columnIndex - bounds.columnIndex] = formatPlainText(cell).trim();
  }
  return { dom, text: rows.map(({ values }) => values.join("\t")).join("\n") };
}

/** Signs and units are decorations, which the view's document lacks. */
function insertGeneratedWords({ index }: Editor, model: PageModel, from: number, to: number) {
  const transform = new Transform(index.doc);
  const insertions = [...model.nodes.values()]
    .flatMap((node) => decorateGeneratedText(node, index))
    .map((decoration) => ({ position: decoration.from, ...(decoration.spec as GeneratedWords) }))
    .filter(({ position, isPrefix }) =>
      isPrefix ? from <= position && position < to : from < position && position <= to,
    )
    .sort((first, second) => first.position - second.position || first.side - second.side);
  for (const { position, text } of insertions.reverse())
    transform.insert(position, schema.text(text));
  return transform;
}

/** Other programs lack the page's style sheet. */
function convertStyles(root: HTMLElement): void {
  for (const [style, tag] of Object.entries({ deleted: "s", underline: "u", superscript: "sup" })) {
    for (const element of root.querySelectorAll(`[data-style=${style}]`)) {
      const wrapper = document.createElement(tag);
      wrapper.append(...element.childNodes);
      element.append(wrapper);
    }
  }
}

function formatPlainText(node: Node): string {
  if (!(node instanceof Element)) return node.textContent ?? "";
  if (node.matches(".page-object, .page-missing")) return "";
  if (node instanceof HTMLTableElement) return formatTable(node);
  const text = Array.from(node.childNodes, formatPlainText).join("");
  if (node.matches("s, del")) return text.startsWith("[deleted") ? text : `[deleted: ${text}]`;
  // A footnote's number is in brackets.
  if (node.matches("sup")) return text.startsWith("[") ? text : formatScript(text, "superscript");
  if (node.matches("sub")) return formatScript(text, "subscript");
  if (node.matches("td, th")) return text.replace(/[\t\n ]+/g, " ").trim();
  const isBlock = node.matches("p, div, pre, li, tr, h1, h2, h3, h4, h5, h6");
  return isBlock && text !== "" && !text.endsWith("\n") ? `${text}\n` : text;
}

/** A slot that a merged cell covers is an empty field. */
function formatTable({ rows }: HTMLTableElement): string {
  const readEntry = (cell: HTMLTableCellElement) => ({
    text: formatPlainText(cell),
    attributes: { rowspan: String(cell.rowSpan), colspan: String(cell.colSpan) },
  });
  const lines = Array.from(rows, (): string[] => []);
  for (const cell of layOutEntries(Array.from(rows, (row) => Array.from(row.cells, readEntry)))) {
    lines[cell.rowIndex]![cell.columnIndex] = cell.entry.text;
  }
  return lines.map((fields) => `${fields.join("\t")}\n`).join("");
}
