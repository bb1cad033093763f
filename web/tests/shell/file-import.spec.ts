import { mkdir, writeFile } from "node:fs/promises";
import type { Page } from "@playwright/test";
import { expect, test } from "../support/fixtures";
import { expectRows, getRow, SMALL_MANUAL } from "../support/shell";
import { createWordFile } from "../support/word";

const INITIAL_ROWS = ["Manual", "1 Hull", "2 Engine", "3 Deck"];

const TRACKED_DOCUMENT = createWordFile(
  '<w:p><w:r><w:t xml:space="preserve">Test at </w:t></w:r><w:del><w:r><w:delText>6</w:delText></w:r></w:del>' +
    '<w:ins><w:r><w:t>16</w:t></w:r></w:ins><w:r><w:t xml:space="preserve"> bar.</w:t></w:r>' +
    "<w:r><w:rPr><w:vanish/></w:rPr><w:t>Old value</w:t></w:r></w:p>",
);

/** Drags `contents` from outside the browser to `fraction` of the height of the row `title`. */
async function dropFiles(
  page: Page,
  title: string,
  fraction: number,
  contents: Record<string, string | Buffer>,
) {
  const info = test.info();
  await mkdir(info.outputDir, { recursive: true });
  for (const [name, content] of Object.entries(contents))
    await writeFile(info.outputPath(name), content);
  const box = (await getRow(page, title).boundingBox())!;
  const files = Object.keys(contents).map((name) => info.outputPath(name));
  const session = await page.context().newCDPSession(page);
  for (const type of ["dragEnter", "dragOver", "drop"] as const) {
    await session.send("Input.dispatchDragEvent", {
      type,
      x: box.x + box.width / 2,
      y: box.y + box.height * fraction,
      data: { items: [], files, dragOperationsMask: 1 },
    });
  }
}

const formatChapter = (title: string) =>
  `<chapter><title>${title}</title><para>Text</para></chapter>`;

test("a dropped Word file asks about tracked changes, lists omissions and can be undone", async ({
  startPeers,
  openEditor,
}) => {
  const [peer, colleague] = await startPeers(SMALL_MANUAL);
  const page = await openEditor(peer, "Ada");
  await expectRows(page, INITIAL_ROWS);
  await dropFiles(page, "1 Hull", 0.9, { "Pump.docx": TRACKED_DOCUMENT });
  await expect(page.getByRole("dialog")).toContainText(
    "Pump.docx: the document has 2 tracked changes",
  );
  await page.keyboard.press("Escape");
  await expect(page.getByRole("dialog")).toBeHidden();

  await dropFiles(page, "1 Hull", 0.9, { "Pump.docx": TRACKED_DOCUMENT });
  await page.getByRole("button", { name: "Reject all" }).click();
  await expect(page.getByRole("dialog")).toContainText("the hidden text “Old value” is left out");
  await page.getByRole("dialog").getByRole("button", { name: "Close" }).click();
  await expectRows(page, ["Manual", "1 Hull", "2 Pump", "3 Engine", "4 Deck"]);
  await expect.poll(() => colleague.exportText("html")).toContain("Test at 6 bar.");

  await page.getByRole("tree").press("Control+z");
  await expectRows(page, INITIAL_ROWS);
});

test("several dropped files keep their order, and a damaged one stops the rest", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await expectRows(page, INITIAL_ROWS);
  await dropFiles(page, "1 Hull", 0.1, {
    "a.xml": formatChapter("Keel"),
    "b.xml": formatChapter("Bow"),
  });
  await expectRows(page, ["Manual", "1 Keel", "2 Bow", "3 Hull", "4 Engine", "5 Deck"]);
  await dropFiles(page, "Manual", 0.5, {
    "c.jsonl": '{"id":1,"parent":null,"type":"chapter","label":"Mast"}',
    "d.docx": TRACKED_DOCUMENT.subarray(0, 300),
    "e.xml": formatChapter("Stern"),
  });
  await expect(page.getByRole("dialog", { name: "d.docx was not imported" })).toContainText(
    /d\.docx: the Word document is damaged.*e\.xml was not tried/,
  );
  await page.keyboard.press("Escape");
  await expectRows(page, ["Manual", "1 Keel", "2 Bow", "3 Hull", "4 Engine", "5 Deck", "6 Mast"]);
});

test("a file that is dropped below the last row ends the manual", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await expectRows(page, INITIAL_ROWS);

  await dropFiles(page, "3 Deck", 4, { "a.xml": formatChapter("Keel") });

  await expectRows(page, [...INITIAL_ROWS, "4 Keel"]);
});
