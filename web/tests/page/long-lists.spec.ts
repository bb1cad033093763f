/** Scrolling a long table or list changes neither its columns nor what a command applies to. */
import type { Page } from "@playwright/test";
import { expect, waitUntilSaved } from "../support/fixtures";
import { createDocBook, expectPrinted, formatTable, test } from "./open-import";
import { readTexts } from "./support";

const repeatXml = (format: (index: number) => string) =>
  Array.from({ length: 400 }, (_, index) => format(index)).join("");

/** Scrolls until the text `first` has left the page. */
async function scrollPast(page: Page, first: string): Promise<void> {
  await page.locator(".page-scroller").evaluate((scroller) => (scroller.scrollTop = 6000));
  await expect.poll(() => readTexts(page)).not.toContain(first);
}

test("a row span of an HTML table keeps the columns of the rows below it", async ({
  openImport,
}) => {
  const rows = repeatXml(
    (index) => `<tr>${index % 100 ? "" : '<td rowspan="100">Engine</td>'}<td>d${index}</td></tr>`,
  );
  const { page } = await openImport(
    createDocBook(`<informaltable><tbody>${rows}</tbody></informaltable>`),
  );
  await scrollPast(page, "d0");
  await expect(page.locator(".ProseMirror tr[data-node] td").first()).toHaveText("Engine");
});

test("a selection from an unloaded step is not indented in part", async ({ openImport }) => {
  const section = await openImport(
    createDocBook(`<procedure>${repeatXml((index) => `<step>s${index}</step>`)}</procedure>`),
  );
  const { page, peer } = section;
  const original = await peer.exportNodes();
  await section.selectText("|s1");
  await scrollPast(page, "s1");
  await page
    .locator("[data-text]")
    .nth(25)
    .click({ modifiers: ["Shift"] });
  await page.keyboard.press("Tab");
  await expect(page.getByTestId("notices")).toContainText("beyond the loaded part");
  await waitUntilSaved(page);
  expect(await peer.exportNodes()).toEqual(original);
});

test("Enter in the heading of a scrolled table goes to its first row", async ({ openImport }) => {
  const rows = repeatXml((index) => `<row><entry>r${index}</entry></row>`);
  const table = formatTable(1, rows).replace(
    "<tbody>",
    "<thead><row><entry>Torque</entry></row></thead><tbody>",
  );
  const section = await openImport(createDocBook(table));
  await section.selectText("Torque|");
  await scrollPast(section.page, "r0");
  await section.page.keyboard.press("Enter");
  await section.page.keyboard.type("25");
  await expect.poll(() => readTexts(section.page)).toContain("25");
  await expectPrinted(section, "Torque 25 r1 ");
});
