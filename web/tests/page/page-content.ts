/** What a page shows and what an export holds, in one comparable form. */
import type { Page } from "@playwright/test";
import type { NodeId } from "../../src/api/types";
import { getFormat } from "../../src/page/model/vocabulary";
import { expect } from "../support/fixtures";
import type { ExportedNode, TestPeer } from "../support/peer";

export interface ShownField {
  node: NodeId;
  isLabel: boolean;
  /** With `*` after each bold and `/` after each italic character. */
  text: string;
  /** The types of the blocks around it, the outermost first. */
  path: string;
}

export function readFields(page: Page): Promise<ShownField[]> {
  // A locator finds its elements in an earlier task, after which a rendering may detach them.
  return page.evaluate(() =>
    Array.from(
      document.querySelectorAll<HTMLElement>(".ProseMirror :is([data-text], [data-label])"),
      (field) => {
        let text = "";
        const walker = document.createTreeWalker(field, NodeFilter.SHOW_TEXT);
        for (let node = walker.nextNode(); node; node = walker.nextNode()) {
          const isIn = (selector: string) => node.parentElement!.closest(selector) !== null;
          const suffix = (isIn("strong") ? "*" : "") + (isIn("em") ? "/" : "");
          if (isIn(".ProseMirror-widget")) continue;
          for (const character of node.textContent!) text += character + suffix;
        }
        let path = "";
        for (let block: HTMLElement | null = field; block; block = block.parentElement) {
          if (block.dataset.type) path = `${block.dataset.type}/${path}`;
        }
        const { label, text: node = label! } = field.dataset;
        return { node, isLabel: label !== undefined, text, path };
      },
    ),
  );
}

/** Returns the page without node ids, which change when a new node is saved. */
export async function describePage(page: Page): Promise<string[]> {
  const lines = (await readFields(page)).map(({ path, text }) => `${path} ${text}`);
  return [...lines, ...(await page.evaluate(readGrids, null))];
}

/** Describes each table of `html`, or else of the page, as its rows of cells with their spans. */
function readGrids(html: string | null): string[] {
  const root = html === null ? document : new DOMParser().parseFromString(html, "text/html");
  const describeCell = (cell: HTMLTableCellElement) => {
    const copy = cell.cloneNode(true) as Element;
    copy
      .querySelectorAll(".ProseMirror-widget, .page-missing, .conflict, .marker, .signal")
      .forEach((part) => part.remove());
    const text = copy.textContent.replace(/\[deleted\]|\[INCOMPLETE:[^\]]*\]|\s/g, "");
    return `${text}[${cell.rowSpan}x${cell.colSpan}]`;
  };
  // The page and the export each have a row of their own for what a retained table is missing.
  const isMissingMarker = (row: HTMLTableRowElement) =>
    row.classList.contains("page-stub-row") ||
    /^\s*\[INCOMPLETE:[^\]]*\]\s*$/.test(row.textContent);
  return Array.from(root.querySelectorAll("table"), (table) =>
    Array.from(table.rows)
      .filter((row) => !isMissingMarker(row))
      .map((row) => Array.from(row.cells, describeCell).join(" "))
      .join(" | "),
  );
}

function describeText({ text, marks = [] }: ExportedNode): string {
  let offset = 0;
  return Array.from(text, (character) => {
    const formats = marks.filter(({ from, to }) => from <= offset && offset < to).map(getFormat);
    offset += character.length;
    return (
      character + (formats.includes("bold") ? "*" : "") + (formats.includes("italic") ? "/" : "")
    );
  }).join("");
}

/** Checks the texts, formats and order against JSON Lines, and the tables' layout against HTML. */
export async function expectPageToEqualExport(page: Page, peer: TestPeer, section: NodeId) {
  const isInCell = new Map([[section, false]]);
  const expected = { ordered: [] as string[], cells: [] as string[] };
  for (const node of await peer.exportNodes()) {
    if (node.id !== section && !isInCell.has(node.parent ?? "")) continue;
    isInCell.set(node.id, node.type === "entry" || isInCell.get(node.parent ?? "") === true);
    const lines = [node.label, describeText(node)]
      .filter(Boolean)
      .map((text) => `${node.id} ${text}`);
    expected[isInCell.get(node.id) ? "cells" : "ordered"].push(...lines);
  }
  expected.cells.sort();
  const readShown = async () => {
    const fields = (await readFields(page)).filter(({ text }) => text !== "");
    const describe = (inCell: boolean) =>
      fields
        .filter(({ node }) => (isInCell.get(node) ?? false) === inCell)
        .map(({ node, text }) => `${node} ${text}`);
    return { ordered: describe(false), cells: describe(true).sort() };
  };
  await expect.poll(readShown).toEqual(expected);
  const query = { format: "html", node: section };
  const html = await (await peer.api.sendRequest("GET", "/export", { query })).text();
  const blankPage = await page.context().browser()!.newPage();
  const grids = await blankPage.evaluate(readGrids, html);
  await blankPage.close();
  await expect.poll(() => page.evaluate(readGrids, null)).toEqual(grids);
}
