/** Connects the browser's clipboard to the commands, and remembers the latest cut. */
import { createRandomKey } from "../../api/client";
import type { EditEvent } from "../../api/types";
import { layOutEntries } from "../model/grid";
import { isOnPage, type PageNode } from "../model/page-model";
import { applyAliases, isLocalId, type Aliases } from "../sync/intents";
import type { Editor } from "../view/editor";
import { cleanText, createContent, type CopiedNode } from "./content";
import { copySelection, cutSelection } from "./copy";
import { parseHtml } from "./html-parser";
import { pasteContent } from "./paste";

const NODES_MEDIA_TYPE = "application/x-keel-nodes+json";
const CUT_MEDIA_TYPE = "application/x-keel-cut";

/** The latest cut. While its nodes are deleted a paste moves them, and otherwise it copies them. */
interface Cut {
  key: string;
  nodes: CopiedNode[];
  deleted: PageNode[];
}

export class PageClipboard {
  private cut: Cut | null = null;

  /** All tabs share the cut, under `storageKey`. */
  constructor(
    sheet: HTMLElement,
    private readonly editor: Editor,
    private readonly storageKey: string,
  ) {
    sheet.addEventListener("paste", (event) => this.handlePaste(event), { capture: true });
    for (const type of ["copy", "cut"] as const) {
      sheet.addEventListener(type, (event) => this.handleCopy(event), { capture: true });
    }
    const loadCut = () =>
      (this.cut = JSON.parse(localStorage.getItem(storageKey) ?? "null") as Cut | null);
    addEventListener("storage", ({ key }) => key === storageKey && loadCut());
    loadCut();
  }

  /** An undo, or anyone's restore, ends the cut. */
  handleEdit({ changes }: EditEvent): void {
    const { cut } = this;
    const isRestored =
      cut &&
      changes.some(({ op, node }) => op === "insert" && cut.deleted.some(({ id }) => id === node));
    if (isRestored) this.setCut(null);
  }

  applyAliases(aliases: Aliases): void {
    const isUnsaved = ({ id, runs }: PageNode) =>
      isLocalId(id) || runs.some(({ source }) => isLocalId(source));
    if (!this.cut?.deleted.some(isUnsaved)) return;
    applyAliases(this.cut, aliases);
    this.setCut(this.cut);
  }

  private handlePaste(event: ClipboardEvent): void {
    // The event's data is readable only now, and the command may run later.
    const data = event.clipboardData!;
    const json = data.getData(NODES_MEDIA_TYPE);
    const nodes = json ? (JSON.parse(json) as CopiedNode[]) : parseHtml(data.getData("text/html"));
    const [text, cutKey] = [data.getData("text/plain"), data.getData(CUT_MEDIA_TYPE)];
    event.preventDefault();
    event.stopPropagation(); // ProseMirror would parse the HTML once more.
    this.editor.flushInput();
    this.editor.leaveSelectedStub();
    this.editor.runCommand((draft) => {
      const cut = this.cut?.key === cutKey ? this.cut : null;
      const deleted = cut?.deleted.filter(({ id }) => !isOnPage(draft.model, id));
      pasteContent(draft, createContent(cut?.nodes ?? nodes, text), deleted);
      if (cut && draft.hasChanges) this.setCut(null);
    });
  }

  private handleCopy(event: ClipboardEvent): void {
    const data = event.clipboardData!;
    this.editor.flushInput();
    this.editor.deferredInput.runAll();
    this.editor.runCommandOnShownText((draft) => {
      if (draft.isCollapsed) return false;
      event.preventDefault();
      event.stopPropagation();
      const isRectangle = draft.getExtent().rectangle !== undefined;
      const cut = event.type === "cut" ? cutSelection(draft) : undefined;
      const nodes = event.type === "cut" ? cut?.nodes : copySelection(draft);
      if (!nodes) return;
      const { view } = this.editor;
      const rows = isRectangle && createContent(nodes, "").rows;
      const { dom, text } = rows
        ? serializeCells(rows)
        : view.serializeForClipboard(view.state.selection.content());
      data.setData("text/html", dom.getHTML());
      data.setData("text/plain", text);
      data.setData(NODES_MEDIA_TYPE, JSON.stringify(nodes));
      if (!cut?.deleted.length) return;
      this.setCut(structuredClone({ ...cut, key: createRandomKey() }));
      data.setData(CUT_MEDIA_TYPE, this.cut!.key);
    });
  }

  private setCut(cut: Cut | null): void {
    this.cut = cut;
    try {
      localStorage.setItem(this.storageKey, JSON.stringify(cut));
    } catch {
      localStorage.removeItem(this.storageKey); // The storage is full, so only this tab has the cut.
    }
  }
}

/** Returns a rectangle of cells as HTML and as tab-separated text, for other programs. */
function serializeCells(rows: CopiedNode[][]): { dom: HTMLElement; text: string } {
  const getText = ({ text = "", children = [] }: CopiedNode): string =>
    [cleanText(text), ...children.map(getText)]
      .join(" ")
      .replace(/[\t\n ]+/g, " ")
      .trim();
  const dom = document.createElement("div");
  const table = dom.appendChild(document.createElement("table"));
  const lines = rows.map(() => ({ element: table.insertRow(), values: [] as string[] }));
  for (const { entry, rowIndex, columnIndex, rowSpan, columnSpan } of layOutEntries(rows)) {
    const { element, values } = lines[rowIndex]!;
    values[columnIndex] = getText(entry);
    Object.assign(element.insertCell(), {
      textContent: getText(entry),
      rowSpan,
      colSpan: columnSpan,
    });
  }
  return { dom, text: lines.map(({ values }) => values.join("\t")).join("\n") };
}
