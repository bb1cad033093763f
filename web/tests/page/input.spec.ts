/** One user's keys save the text that the page showed, where it showed it. */
import type { Page } from "@playwright/test";
import type { NewNode } from "../../src/api/types";
import { FORMATS } from "../../src/page/model/vocabulary";
import { holdReplies } from "../support/delays";
import { expect, waitUntilSaved } from "../support/fixtures";
import { createSection, indexNodes, pressKeys } from "../support/shell";
import { createLine, parseRows, test } from "./open-section";
import {
  clickAction,
  createParagraph,
  createTable,
  describeExport,
  expectGrid,
  sendClipboardEvent,
} from "./support";

const LONG_TABLE = createTable(...Array.from({ length: 130 }, (_, index) => [String(100 + index)]));

async function startComposition(page: Page, ...candidates: string[]): Promise<void> {
  const session = await page.context().newCDPSession(page);
  for (const text of candidates) {
    await session.send("Input.imeSetComposition", { text, selectionStart: 1, selectionEnd: 1 });
  }
}

test("Enter and pasted lines over a selection split the text there", async ({ openSection }) => {
  const section = await openSection(
    createParagraph("Valve 2 and 3"),
    createParagraph("Bolt 4 or 5"),
  );
  await section.selectText("Valve 2| and 3", "Valve 2 and |3");
  await pressKeys(section.page, "Enter");
  await section.selectText("Bolt 4| or 5", "Bolt 4 or |5");
  await sendClipboardEvent(section.page, "paste", { "text/plain": "a\nb" });
  await section.expectExport(
    ...["Valve 2", "3", "Bolt 4", "a", "b", "5"].map((text) => `para:${text}`),
  );
});

const TABLE_MODELS: Record<string, (...values: string[]) => NewNode> = {
  "with paragraphs in its cells": (...values) =>
    createLine(
      "table",
      "",
      ...values.map((text) =>
        createLine("row", "", createLine("entry", "", createParagraph(text))),
      ),
    ),
  "of DITA's simple kind": (...values) =>
    createLine(
      "simpletable",
      "",
      ...values.map((text) => createLine("strow", "", createLine("stentry", text))),
    ),
};

for (const [name, createColumn] of Object.entries(TABLE_MODELS)) {
  test(`Enter goes down a table ${name}`, async ({ openSection }) => {
    const section = await openSection(createColumn("10", "20", "30"));
    await section.selectText("10|");
    await section.page.keyboard.type("\n\n35\n40");
    await waitUntilSaved(section.page);
    const lines = await describeExport(section.peer, section.id);
    expect(lines.join().match(/\d+/g)).toEqual(["10", "20", "35", "40"]);
  });
}

test("a composition keeps the formats around it, and those where a click ends it", async ({
  openSection,
}) => {
  const section = await openSection(
    { ...createParagraph("Do not open"), marks: [{ from: 0, to: 11, ...FORMATS.bold }] },
    {
      ...createParagraph("Do it after 104 h"),
      marks: [{ from: 14, to: 15, ...FORMATS.superscript }],
    },
  );
  const { page } = section;
  await section.selectText("Do not |open");
  await startComposition(page, "ㅎ", "하", "한");
  await page.keyboard.insertText("한");
  await waitUntilSaved(page);
  await startComposition(page, "ㄱ", "그", "글");
  await page
    .locator("[data-text]")
    .last()
    .evaluate((paragraph) => {
      addEventListener("compositionend", () =>
        queueMicrotask(() => getSelection()!.collapse(paragraph, paragraph.childNodes.length)),
      );
    });
  await page.keyboard.insertText("글");
  await section.expectExport("para:Do not 한글open", "para:Do it after 104 h");
  await expect(page.locator(".ProseMirror strong")).toHaveText("Do not 한글open");
  await expect(page.locator(".ProseMirror sup")).toHaveText("4");
});

test("typing replaces a selection that was scrolled out of its window", async ({ openSection }) => {
  const section = await openSection(LONG_TABLE);
  const { page } = section;
  await section.selectText("|103", "103|");
  await page.locator(".page-scroller").evaluate((scroller) => (scroller.scrollTop = 2500));
  await expect(page.locator(".ProseMirror")).not.toContainText("102103");
  await page.keyboard.type("55");
  await expect(page.locator(".ProseMirror")).toContainText("10255104");
  await waitUntilSaved(page);
  expect(await describeExport(section.peer, section.id)).toContain("  entry:55");
});

test("input past the last loaded row is refused while the peer is down", async ({
  openSection,
}) => {
  const section = await openSection(LONG_TABLE);
  const { page } = section;
  const lastCell = page.locator("[data-text]").last();
  const value = (await lastCell.textContent())!;
  await section.selectText(`${value}|`);
  await section.peer.kill();
  await page.keyboard.type("\n25");
  await expect(page.getByTestId("notices")).toContainText("Nothing was changed");
  await expect(lastCell).toHaveText(value);
});

test("keys after a table command act on its result", async ({ openSection }) => {
  const section = await openSection(createTable(...parseRows("M8,25", "M10,50")));
  const { page } = section;
  await section.selectText("M8|");
  const replies = await holdReplies(page, "**/tables/*/edits", "");
  await clickAction(page, "Insert row below");
  await replies.held;
  await page.keyboard.type("\nM9");
  replies.release();
  await expectGrid(page, parseRows("M8,25", "M9,", "M10,50"));
});

test("a refused table command is no step of the undo history", async ({ openSection }) => {
  const section = await openSection(createTable(["M8", "25"]));
  const { page } = section;
  await section.selectText("M8|");
  await pressKeys(page, "x");
  await clickAction(page, "Merge right");
  await expect(page.getByTestId("notices")).toContainText("can only be merged");
  await section.undoStep();
  await expectGrid(page, [["M8", "25"]]);
});

test("a new block follows its table, also while that leaves the page unsaved", async ({
  openSection,
}) => {
  const section = await openSection(createSection("Seals", "Top"));
  const { page, peer } = section;
  const getId = await indexNodes(peer);
  await section.selectText("Top|");
  const typing = await holdReplies(page, "**/api/v1/edits", "");
  await pressKeys(page, "!");
  await typing.held;
  await clickAction(page, "Table");
  await peer.submitEdit("Bo", { op: "move", node: getId("Seals"), parent: getId("Valves") });
  const insertion = await holdReplies(page, "**/api/v1/edits", "");
  typing.release();
  await insertion.held;
  await pressKeys(page, "Control+Enter", "x");
  insertion.release();
  await expect.poll(async () => (await describeExport(peer, getId("Seals"))).at(-1)).toBe("para:x");
});
