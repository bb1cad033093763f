/** A value is drawn and copied in its own column, with its conditions, in every kind of table. */
import type { Page } from "@playwright/test";
import { expect } from "../support/fixtures";
import { editConcurrently } from "../support/shell";
import {
  copyText,
  createDita,
  createDocBook,
  expectPrinted,
  formatTable,
  pasteAt,
  test,
} from "./open-import";
import { parseRows } from "./open-section";
import { createManual, createTable } from "./support";

const formatCells = (tag: string, texts: string) =>
  texts
    .split(",")
    .map((text) => (text.startsWith(`<${tag}`) ? text : `<${tag}>${text}</${tag}>`))
    .join("");
const formatRows = (...rows: string[]) =>
  rows.map((texts) => `<row>${formatCells("entry", texts)}</row>`).join("");

const HEADINGS = "Bolt,Dry,Oiled";
const SIMPLE_HEAD = `<sthead>${formatCells("stentry", HEADINGS)}</sthead>`;
const SOURCE_TABLE = formatTable(
  3,
  `<row id="first">${formatCells("entry", "M6,,9")}</row><row id="last">${formatCells("entry", "M8,,26")}</row>`,
).replace("<tbody", '<tbody id="rows"');

async function expectUnderHeading(page: Page, value: string, heading: string): Promise<void> {
  const getBox = async (text: string) =>
    (await page.locator(".ProseMirror").getByText(text, { exact: true }).first().boundingBox())!;
  const { x, width } = await getBox(heading);
  expect(Math.abs((await getBox(value)).x - x)).toBeLessThan(width / 8);
}

const TABLES = {
  "an HTML row span": createDocBook(
    `<informaltable><tr>${formatCells("th", HEADINGS)}</tr><tr><td rowspan="2">M8</td><td colspan="2">25</td></tr><tr>${formatCells("td", "35,26")}</tr></informaltable>`,
  ),
  "a named column of a nested table": createDocBook(
    formatTable(
      1,
      `<row><entrytbl cols="3"><colspec colname="oiled" colnum="3"/><tbody>${formatRows(HEADINGS, 'M8,<entry colname="oiled">26</entry>')}</tbody></entrytbl></row>`,
    ),
  ),
  "a condition and a comment in a simple row": createDita(
    `<simpletable>${SIMPLE_HEAD}<strow product="A"><!-- checked -->${formatCells("stentry", "M8,35,26")}</strow></simpletable>`,
  ),
  "a reused row": createDita(
    formatTable(3, `${formatRows(HEADINGS)}<row conref="#a/last"><entry/></row>`) + SOURCE_TABLE,
  ),
  "a reused range of rows": createDita(
    formatTable(
      3,
      `${formatRows(HEADINGS)}<row conref="#a/first" conrefend="#a/last"><entry/></row>`,
    ) + SOURCE_TABLE,
  ),
  "a reused group of rows": createDita(
    `<table><tgroup cols="3"><thead>${formatRows(HEADINGS)}</thead><tbody conref="#a/rows"><row><entry/></row></tbody></tgroup></table>${SOURCE_TABLE}`,
  ),
  "a reused simple row": createDita(
    `<simpletable>${SIMPLE_HEAD}<strow conref="#a/row"><stentry/></strow><strow id="row">${formatCells("stentry", "M8,,26")}</strow></simpletable>`,
  ),
};

for (const [name, files] of Object.entries(TABLES)) {
  test(`${name} leaves a value under its heading`, async ({ openImport }) => {
    await expectUnderHeading((await openImport(files)).page, "26", "Oiled");
  });
}

test("a missing row within a row span leaves a value under its heading", async ({
  startPeers,
  openEditor,
}) => {
  const table = createTable(...parseRows(HEADINGS, "25,18", "35,26"));
  table.children![0]!.children![0]!.attributes = { morerows: "2" };
  const [first, second] = await startPeers(createManual(table));
  const rows = (await first.exportNodes()).filter(({ type }) => type === "row");
  const parent = rows[0]!.parent!;
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ann", { op: "delete", node: parent });
    await second.submitEdit(
      "Bo",
      { op: "move", node: rows[0]!.id, parent, after: null },
      { op: "move", node: rows[2]!.id, parent },
    );
  });
  const page = await openEditor(first, "Ann", await first.findNodeId("Pumps"));
  await expect(page.locator(".page-missing")).toContainText("Missing row");
  await expectUnderHeading(page, "26", "Oiled");
});

test("plain text has an empty field below a merged cell", async ({ openImport }) => {
  const table = formatTable(3, formatRows('<entry morerows="1">M8</entry>,25,18', "35,26"));
  const section = await openImport(createDocBook(`${table}<para>End</para>`));
  expect((await copyText(section, "|Top", "End|"))["text/plain"]).toContain(
    "M8\t25\t18\n\t35\t26\nEnd",
  );
});

for (const [product, expected] of [
  ["C", "M16 90 [product: C] M16 90 [product: C]"],
  ["D", "M16 90 [product: C] M16 [product: C] 90 [product: C] [product: D]"],
] as const) {
  test(`cells of product C that are pasted into a row of product ${product} state only what it lacks`, async ({
    openImport,
  }) => {
    const rows =
      formatRows("M16,90").replace("<row", '<row product="C"') +
      formatRows("Target,1").replace("<row", `<row product="${product}"`);
    const section = await openImport(createDita(formatTable(2, rows)));
    await pasteAt(section, "|Target", await copyText(section, "|M16", "90|"));
    await expectPrinted(section, expected);
  });
}

test("pasted cells keep their conditions and reused values, and take no others", async ({
  openImport,
}) => {
  const rows =
    formatRows(
      'M8,<p product="A">50</p><p product="B">80</p>',
      'M10,<p conref="#a/value"/>',
      'M12,<entry status="deleted">47</entry>',
    ) +
    formatRows("M16,90").replace("<row", '<row product="C"') +
    formatRows('<p product="D">Target</p>,');
  const section = await openImport(createDita(`${formatTable(2, rows)}<p id="value">77</p>`));
  await pasteAt(section, "|Target", await copyText(section, "|M8", "90|"));
  await expectPrinted(
    section,
    "M8 50 [product: A] 80 [product: B] M10 77 M12 [deleted: 47] M16 [product: C] 90 [product: C] 77",
  );
});
