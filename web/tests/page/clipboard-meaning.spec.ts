/** A copy or a move changes no value, condition or order. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { pressKeys } from "../support/shell";
import {
  copyText,
  createDita,
  createDocBook,
  expectPrinted,
  formatTable,
  pasteAt,
  test,
} from "./open-import";
import { expectGrid, sendClipboardEvent } from "./support";

const formatRows = (...rows: string[]) =>
  rows.map((row) => `<row><entry>${row.replaceAll(",", "</entry><entry>")}</entry></row>`).join("");
const formatSteps = (...texts: string[]) =>
  `<procedure>${texts.map((text) => `<step><para>${text}</para></step>`).join("")}</procedure>`;

test("a whole line keeps its condition, and a line break separates", async ({ openImport }) => {
  const section = await openImport(
    createDocBook(
      '<para revisionflag="deleted">Set 45</para><para>To 25</para><para>30 Nm</para><para>40 bar</para><warning>Hot</warning>',
    ),
  );
  await pasteAt(section, "Top|", await copyText(section, "|Set 45", "Set 45|"));
  await expectPrinted(section, "Top [deleted: Set 45] [deleted: Set 45] To 25");
  await pasteAt(section, "|40 bar", await copyText(section, "To |25", "|30 Nm"));
  await expectPrinted(section, "30 Nm 25 40 bar");
  await pasteAt(section, "25|", await copyText(section, "To 25|", "30| Nm"));
  await expectPrinted(section, "30 Nm 25 30 40 bar");
});

test("the title of a table is pasted with its line break", async ({ openImport }) => {
  const table = formatTable(2, formatRows("M8,21")).replace(
    "<tgroup",
    "<title>Torques</title><tgroup",
  );
  const section = await openImport(createDocBook(`${table}<para>End </para>`));
  await pasteAt(section, "|Top", await copyText(section, "|Torques", "|M8"));
  await waitUntilSaved(section.page);
  expect(await section.peer.exportText("html")).toContain("TorquesTop");
});

test("steps land at the caret of an imported step", async ({ openImport }) => {
  const section = await openImport(
    createDocBook(formatSteps("Close A. Open B.</para><para>Wait.", "Log.")),
  );
  await pasteAt(section, "Close A. |Open B.", { "text/html": "<ol><li>Drain.<li>Vent.</ol>" });
  await expectPrinted(section, "1. Close A. 2. Drain. 3. Vent. 4. Open B. Wait. 5. Log.");
});

test("a cut step that becomes a list item says that it was copied", async ({ openImport }) => {
  const list = "<orderedlist><listitem><para>Stop.</para></listitem></orderedlist>";
  const section = await openImport(createDocBook(formatSteps("Drain.", "Open.") + list));
  await section.selectText("|Drain.", "|Open.");
  await pasteAt(section, "Stop.|", await sendClipboardEvent(section.page, "cut", {}));
  await expect(section.page.getByTestId("notices")).toContainText("the cut text was copied");
});

test("the ids of cut cells follow their values", async ({ openImport }) => {
  const rows =
    '<row><entry id="m8">25</entry></row><row><entry id="m10">50</entry></row><row><entry>0</entry></row>';
  const reuse =
    '<row><entry>M8</entry><entry conref="#a/m8"/><entry>M10</entry><entry conref="#a/m10"/></row>';
  const section = await openImport(createDita(formatTable(1, rows) + formatTable(4, reuse)));
  await section.selectText("|25", "50|");
  await pressKeys(section.page, "Control+x", "Enter", "Control+v");
  await expectPrinted(section, "Top 25 50 M8 25 M10 50");
});

test("lines and partial rows of a web page keep their cells", async ({ openImport }) => {
  const section = await openImport(
    createDocBook(formatTable(2, formatRows("M8,21", "M10,45", "M12,70"))),
  );
  const wordNumber =
    '<p style="mso-list:l0 level1"><span style="mso-list:Ignore">2.</span>&nbsp;</p>';
  for (const [caret, html, text, expected] of [
    ["21|", "<div>22</div><div>46</div>", "22\n46", "M8,22 M10,46 M12,70"],
    ["|M8", "<p>M5<p>&nbsp;<p>M6<p>M7", "M5\n\n \n\nM6\n\nM7", "M5,21 ,45 M6,70 M7,"],
    ["|M8", '<div style="white-space: pre-wrap">\t20\nM6\t\n</div>', "", ",20 M6, M12,70"],
    ["|M8", `<table><tr><td>${wordNumber}<td>Drain</table>`, "", "2.,Drain M10,45 M12,70"],
    ["|21", "<table><tr><td>22<tr><td>M9<td>30</table>", "", "M8,22 M9,30 M12,70"],
  ] as const) {
    await pasteAt(section, caret, { "text/html": html, "text/plain": text });
    await expectGrid(
      section.page,
      expected.split(" ").map((row) => row.split(",")),
    );
    await section.undoStep();
  }
  await expect(section.page.getByTestId("notices")).toContainText("first pasted row lacked cells");
  await pasteAt(section, "Top|", {
    "text/html": '<p style="white-space: pre-line">Pump 1\n500 rpm',
  });
  await expect(
    section.page.locator("[data-text]").getByText("500 rpm", { exact: true }),
  ).toBeVisible();
});

test("a move takes only selected steps, and whole rows of a segmented list", async ({
  openImport,
}) => {
  const items = ["M8</seg><seg>25", "M10</seg><seg>50"].map(
    (values) => `<seglistitem><seg>${values}</seg></seglistitem>`,
  );
  const list = `<segmentedlist><segtitle>Bolt</segtitle><segtitle>Dry</segtitle>${items.join("")}</segmentedlist>`;
  const section = await openImport(createDocBook(formatSteps("One", "Two", "Three") + list));
  await section.selectText("|One", "|Two");
  await pressKeys(section.page, "Alt+ArrowDown");
  await expectPrinted(section, "1. Two 2. One 3. Three");
  await pressKeys(section.page, "Alt+ArrowDown");
  await expectPrinted(section, "1. Two 2. Three 3. One");
  await section.selectText("M8|");
  await pressKeys(section.page, "Alt+ArrowUp", "Alt+ArrowDown");
  await expectPrinted(section, "Bolt: M10 Dry: 50 Bolt: M8 Dry: 25");
  await section.selectText("|Bolt", "|Dry");
  await pressKeys(section.page, "Delete");
  await expectPrinted(section, "Dry: 50");
});
