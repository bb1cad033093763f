/** A command either does what its user sees, or says what it did instead. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { getRow } from "../support/shell";
import { createDita, test as importTest } from "./open-import";
import { createLine, test } from "./open-section";
import { createParagraph, createTable, sendClipboardEvent } from "./support";

test("a superscript in a title is refused with a notice", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain."));
  await section.selectText("Pumps|");

  await section.page.keyboard.press("Control+.");

  await expect(section.page.getByTestId("notices")).toContainText("A title has no formatting");
});

test("an undo in the text of a move in the outline shows a notice", async ({ openSection }) => {
  const { page } = await openSection(createParagraph("Drain."));
  await getRow(page, "1.1 Pumps").click();
  await page.getByRole("tree").press("Alt+Shift+ArrowDown");
  await expect(getRow(page, "1.2 Pumps")).toBeVisible();
  await page.locator("[data-text]").click();

  await page.keyboard.press("Control+z");

  await expect(page.getByTestId("notices")).toContainText("reversed your last command");
  await expect(getRow(page, "1.1 Pumps")).toBeVisible();
});

test("a drop into the dragged section's own subsection shows a notice", async ({ openSection }) => {
  const { page } = await openSection(createParagraph("Drain."));

  await getRow(page, "1 Hull").dragTo(getRow(page, "1.2 Valves"));

  await expect(page.getByTestId("notices")).toContainText("Nothing was moved");
});

test("a pasted first row of th cells is a heading row", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain."));
  await section.selectText("Drain.|");
  const html =
    "<table><tr><th>Size</th><th>Torque</th></tr><tr><th>M8</th><td>25</td></tr></table>";

  await sendClipboardEvent(section.page, "paste", { "text/html": html });

  await waitUntilSaved(section.page);
  await expect(section.page.locator(".ProseMirror th")).toHaveText(["Size", "Torque"]);
});

test("a table of 12 columns breaks no part number", async ({ openSection }) => {
  const { page } = await openSection(createTable(Array<string>(12).fill("PN47110815")));

  const lineCount = await page
    .locator("td [data-text]")
    .first()
    .evaluate((cell) => {
      const range = new Range();
      range.selectNodeContents(cell);
      return range.getClientRects().length;
    });

  expect(lineCount).toBe(1);
});

test("a step that is cut with its substep and line break moves", async ({ openSection }) => {
  const steps = [
    createLine("step", "Open."),
    createLine("step", "Drain.", createLine("step", "Wait.")),
    createLine("step", "Close."),
  ];
  const section = await openSection(createLine("procedure", "", ...steps));
  await section.selectText("|Drain.", "|Close.");
  const data = await sendClipboardEvent(section.page, "cut", {});

  await section.selectText("Close.|");
  await sendClipboardEvent(section.page, "paste", data);

  await section.expectExport(
    "procedure:",
    " step:Open.",
    " step:Close.",
    " step:Drain.",
    "  step:Wait.",
  );
});

importTest("the outline follows typing in a title with a keyed name", async ({ openImport }) => {
  const { page } = await openImport(createDita("", 'About <keyword keyref="name"/>'));
  const title = page.locator(".ProseMirror [data-label]").first();
  await expect(title).toHaveText("About Aqua");
  await title.click();
  await page.keyboard.press("End");

  for (const key of " pumps") {
    await page.keyboard.type(key);
    await waitUntilSaved(page);
  }

  await expect(title).toHaveText("About Aqua pumps");
  await expect(getRow(page, "1.1 About Aqua pumps")).toBeVisible();
});
