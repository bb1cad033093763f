/**
 * For whole manuals: the page, the outline and the HTML export read alike, and hold every word and
 * value of the source. KEEL_CORPUS names a directory of further manuals to check.
 */
import { join, relative } from "node:path";
import type { Page } from "@playwright/test";
import type { NodeId, OutlineRow, OutlineWindow } from "../../src/api/types";
import { expect, test } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { extractSourceWords, listEntryFiles, splitWords } from "./source-words";

const SAMPLE_WORD_COUNT = 40;

/** Runs in the browser. Returns the printed text below `root`, with a line break around each block. */
function readPrintedText(root: Element): string {
  const unprinted = '[data-printed="false"], [data-style="unprinted"], .page-object, .page-element';
  const readNode = (node: Node): string => {
    if (!(node instanceof HTMLElement)) return node.textContent ?? "";
    if (node.matches(unprinted)) return "";
    if (node.matches(".page-link")) return `\n\uE000${node.dataset.target}\n`;
    if (node instanceof HTMLImageElement) return node.alt;
    const { heading, step, number } = node.dataset;
    const marker = step ? `${step}.` : node.matches(".page-item") && "•";
    const lead = [heading, marker, number].flatMap((part) => (part ? `${part}\n` : [])).join("");
    const text = lead + Array.from(node.childNodes, readNode).join("");
    return node.matches("a, b, code, em, i, s, span:not(.marker), strong, sub, sup, u, br")
      ? text
      : `\n${text}\n`;
  };
  return readNode(root);
}

/** Returns the text of the page of `section`, with that of each subsection that it links to. */
async function readPages(page: Page, section: NodeId): Promise<string> {
  await page.evaluate((node) => (location.hash = `#node=${node}`), section);
  const text = await page
    .locator(`.ProseMirror > [data-node="${section}"]`)
    .evaluate(readPrintedText);
  const parts = text.split(/\uE000(.*)/);
  for (let index = 1; index < parts.length; index += 2)
    parts[index] = await readPages(page, parts[index]!);
  return parts.join("");
}

async function listRows(peer: TestPeer, expanded: NodeId[]): Promise<OutlineRow[]> {
  const rows: OutlineRow[] = [];
  for (;;) {
    const body = { expanded, start: rows.length, count: 1000 };
    const window = await peer.api.requestJson<OutlineWindow>("POST", "/outline", { body });
    rows.push(...window.rows.slice(rows.length - window.start));
    if (rows.length === window.totalCount) return rows;
  }
}

const splitTokens = (text: string) => text.split(/\s+/).filter(Boolean);

function expectSameTokens(actual: string[], expected: string[]): void {
  const difference = expected.findIndex((token, index) => token !== actual[index]);
  const start = Math.max(0, (difference < 0 ? expected.length : difference) - 12);
  expect
    .soft(actual.slice(start, start + 30).join(" "))
    .toBe(expected.slice(start, start + 30).join(" "));
}

for (const directory of [
  join(import.meta.dirname, "manuals"),
  process.env.KEEL_CORPUS ?? [],
].flat()) {
  for (const file of listEntryFiles(directory)) {
    test(`${relative(directory, file)} reads alike everywhere, and loses no word`, async ({
      startPeers,
      openEditor,
      page: printout,
    }) => {
      test.slow();
      const [peer] = await startPeers(file, 1);
      const nodes = await peer.exportNodes();
      const page = await openEditor(peer, "Ann");
      // Lists are cut to what fills the window.
      await page.setViewportSize({ width: 1200, height: 8000 });
      await printout.setContent(await peer.exportText("html"));
      const printed = await printout.locator("body > section").evaluate(readPrintedText);
      await page.reload();
      expectSameTokens(splitTokens(await readPages(page, nodes[0]!.id)), splitTokens(printed));

      const headings = await printout.locator("section[id]").evaluateAll((sections) =>
        sections.map((section) => {
          const title =
            section.querySelector(":scope > .title") ??
            section.querySelector(":scope > section:first-of-type > .title");
          return [section.id, title?.textContent ?? ""] as const;
        }),
      );
      const headingsByAnchor = new Map(headings);
      const rows = await listRows(
        peer,
        nodes.map(({ id }) => id),
      );
      const line = splitTokens(printed).join(" ");
      const nodesById = new Map(nodes.map((node) => [node.id, node]));
      const sectionRows = rows.filter(
        ({ isSection, number, depth }) => isSection && (number || depth === 0),
      );
      for (const { id, number, title } of sectionRows.filter((row) => row.title)) {
        const { attributes } = nodesById.get(id)!;
        const heading =
          headingsByAnchor.get(`keel-${id}`) ??
          headingsByAnchor.get(attributes["xml:id"] ?? attributes.id!);
        expect(splitTokens(heading ?? "").join(" ")).toContain(
          splitTokens(`${number} ${title.replace(/…$/, "")}`).join(" "),
        );
      }
      const printedRows = new Set(sectionRows.map(({ id }) => id));
      const paragraphs = rows.filter(
        ({ type, parent }) => type === "para" && printedRows.has(parent!),
      );
      expect
        .soft(
          paragraphs
            .map(({ title }) => splitTokens(title.replace(/…$/, "")).join(" "))
            .filter((title) => !line.includes(title)),
        )
        .toEqual([]);

      const counts = new Map<string, number>();
      const addCount = (word: string, change: number) =>
        counts.set(word, (counts.get(word) ?? 0) + change).get(word)!;
      for (const word of splitWords(printed)) addCount(word, 1);
      const sourceWords = await extractSourceWords(file, printout);
      expect(sourceWords.length).toBeGreaterThan(5);
      expect.soft(sourceWords.filter((word) => addCount(word, -1) < 0)).toEqual([]);

      const words = [...new Set(sourceWords)].filter((word) => word.length > 2);
      for (const word of words.filter(
        (_, index) => index % Math.ceil(words.length / SAMPLE_WORD_COUNT) === 0,
      )) {
        expect.soft((await peer.api.searchManual(word, 1)).items, word).toHaveLength(1);
      }
    });
  }
}
