/** Editing and copying keep what the markup of an imported manual means. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { getRow, openPanel, pressKeys } from "../support/shell";
import {
  copyText,
  createDita,
  createDocBook,
  createModule,
  expectPrinted,
  formatQuantity,
  formatTable,
  pasteAt,
  test,
} from "./open-import";
import { OpenSection } from "./open-section";
import { clickAction, sendClipboardEvent } from "./support";

const QUANTITY_MODULE = {
  "module.xml":
    "<dmodule><identAndStatusSection/><content><description><levelledPara><title>Cover</title><para>Top</para><para>Use " +
    '<quantity><quantityGroup quantityUnitOfMeasure="N.m"><quantityValue>20</quantityValue><quantityTolerance>2</quantityTolerance>' +
    "</quantityGroup></quantity> now</para></levelledPara></description></content></dmodule>",
};

test("a quantity keeps its tolerance and unit when it is copied, cut or retyped", async ({
  openImport,
}) => {
  const section = await openImport(QUANTITY_MODULE);
  const { page } = section;
  const copy = await copyText(section, "Use| 202 now", "Use 202 now|");
  expect(copy["text/plain"]).toMatch(/^ 20\s±2\sN\.m now$/);
  await pasteAt(section, "Cover|", copy);
  await expect(page.locator(".ProseMirror h1")).toHaveText(/Cover 20\s±2\sN\.m now/);
  await section.selectText("Use |202 now", "Use 20|2 now");
  await sendClipboardEvent(page, "paste", await sendClipboardEvent(page, "cut", {}));
  await expectPrinted(section, "Use 20 ±2 N.m now");
  await pressKeys(page, "Backspace", "Backspace");
  await waitUntilSaved(page);
  await page.keyboard.type("-35");
  await expectPrinted(section, "Use -35 ±2 N.m now");
});

test("each reuse shows all of a phrase or warning that is edited or copied", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita(
      '<p>Gap <ph id="gap">120</ph> mm</p><note id="oil">Hot. Isolate.</note><p>Reuse <ph conref="#a/gap"/></p><note conref="#a/oil"/>',
    ),
  );
  await pasteAt(section, "Top|", await copyText(section, "Gap| 120 mm", "Gap 120 mm|"));
  await section.selectText("Gap |120 mm", "Gap 1|20 mm");
  await pressKeys(section.page, "3");
  await section.selectText("Hot. |Isolate.");
  await pressKeys(section.page, "Enter");
  await expectPrinted(section, "Reuse 320 Note Hot. Isolate.");
});

test("the unit of an edited or erased quantity stays in its paragraph", async ({ openImport }) => {
  const section = await openImport(
    createModule(formatQuantity(20, "bar"), formatQuantity(25, "N.m")),
  );
  await section.selectText("2|5", "25|");
  await pressKeys(section.page, "0");
  await section.selectText("20|");
  await pressKeys(section.page, "0");
  await expectPrinted(section, "200 bar 20 N.m");
  await section.selectText("|20", "20|");
  await pressKeys(section.page, "Backspace");
  await section.selectText("Top|");
  await section.page.keyboard.type("\n4 bolts");
  await expectPrinted(section, "Top 4 bolts");
});

test("a pasted quantity keeps its unit", async ({ openImport }) => {
  const section = await openImport(
    createModule(`Use ${formatQuantity(30, "bar")}`, `Set ${formatQuantity(25, "psi")} now`),
  );
  const copy = await copyText(section, "Use |30", "Use 30|");
  await section.selectText("Set |25 now", "Set 25| now");
  await sendClipboardEvent(section.page, "paste", copy);
  await expectPrinted(section, "Set 30 bar now");
});

const REUSED_GAP = '<p>Gap <ph id="gap">120</ph> mm</p><p>Reuse <ph conref="#a/gap"/>.</p>';

test("digits that are typed before a reused value join it, but words do not", async ({
  openImport,
}) => {
  const section = await openImport(createDita(REUSED_GAP));
  await section.selectText("Gap |120 mm");
  await section.page.keyboard.type("42");
  await expectPrinted(section, "Reuse 42120.");
  await section.page.keyboard.type(" of 5 is 3");
  await expectPrinted(section, "Gap 42 of 5 is 3120 mm Reuse 3120.");
});

test("a digit before a reused value joins it after a typo is erased", async ({ openImport }) => {
  const section = await openImport(createDita(REUSED_GAP));
  await section.selectText("Gap |120 mm");
  await pressKeys(section.page, "4", "q", "w", "Backspace", "Backspace", "2");
  await expectPrinted(section, "Gap 42120 mm Reuse 42120.");
});

test("a digit before a reused value joins it after a typo is overtyped", async ({ openImport }) => {
  const section = await openImport(createDita(REUSED_GAP));
  await section.selectText("Gap |120 mm");
  await pressKeys(section.page, "4", "q", "Shift+ArrowLeft", "2");
  await expectPrinted(section, "Gap 42120 mm Reuse 42120.");
});

test("a paste after an undone paste moves a reused phrase", async ({ openImport }) => {
  const section = await openImport(createDita(REUSED_GAP));
  await section.selectText("Gap| 120 mm", "Gap 120 mm|");
  const cut = await sendClipboardEvent(section.page, "cut", {});
  await waitUntilSaved(section.page);
  await pasteAt(section, "Gap|", cut);
  await waitUntilSaved(section.page);
  await section.undoStep();
  await pasteAt(section, "Top|", cut);
  await expectPrinted(section, "Top 120 mm Gap Reuse 120.");
});

for (const isUndone of [false, true]) {
  test(`the paste of a cut ${isUndone ? "that was undone copies" : "moves"} a reused phrase`, async ({
    openImport,
  }) => {
    const section = await openImport(createDita(REUSED_GAP));
    await section.selectText("Gap| 120 mm", "Gap 120 mm|");
    const cut = await sendClipboardEvent(section.page, "cut", {});
    await waitUntilSaved(section.page);
    if (isUndone) await section.undoStep();
    await pasteAt(section, "Top|", cut);
    await section.selectText("Top 1|20 mm", "Top 12|0 mm");
    await pressKeys(section.page, "9");
    await pasteAt(section, "Top| 190 mm", cut);
    await expectPrinted(section, "Top 120 mm 190 mm");
    await expectPrinted(section, isUndone ? "Reuse 120." : "Reuse 190.");
  });
}

const formatRow = (row: string, cell: string, attributes = "") =>
  `<${row}><${cell}${attributes}>Stop. Open.</${cell}><${cell}>Weekly</${cell}></${row}>`;

for (const [kind, files] of Object.entries({
  merged: createDocBook(
    formatTable(2, `${formatRow("row", "entry", ' morerows="1"')}<row><entry>Daily</entry></row>`),
  ),
  HTML: createDocBook(`<informaltable>${formatRow("tr", "td")}</informaltable>`),
  simple: createDita(`<simpletable>${formatRow("strow", "stentry")}</simpletable>`),
})) {
  test(`paragraphs that are pasted inside ${kind} table cells keep the order and the columns`, async ({
    openImport,
  }) => {
    const section = await openImport(files);
    const listCellTexts = async () =>
      (await section.peer.exportNodes())
        .filter(({ type }) => /^(entry|td|stentry)$/.test(type))
        .slice(0, 2)
        .map(({ text }) => text);
    await pasteAt(section, "Stop. |Open.", { "text/html": "<p>Close.<p>Vent." });
    await expectPrinted(section, "Stop. Close. Vent. Open. Weekly");
    expect(await listCellTexts()).toEqual(["Stop. ", "Weekly"]);
    await section.undoStep();
    expect(await listCellTexts()).toEqual(["Stop. Open.", "Weekly"]);
  });
}

test("Backspace and Delete keep reused warnings and conditions", async ({ openImport }) => {
  const section = await openImport(
    createDita(
      '<p product="tug">Vent</p><note id="oil">Hot.</note><ul><li>Stop</li><li><note conref="#a/oil"/><p>x</p></li></ul>',
    ),
  );
  await expect(section.page.locator(".page-reused")).toBeVisible();
  await section.selectText("Top|");
  await pressKeys(section.page, "Delete");
  await section.selectText("x|");
  await pressKeys(section.page, "Backspace", "Backspace");
  await expectPrinted(section, "[product: tug]");
  await expect(section.page.locator(".page-reused")).toHaveText("Hot.");
});

test("formats neither delete a footnote nor leave a corrected exponent", async ({ openImport }) => {
  const section = await openImport(
    createDocBook(
      "<para>10<superscript>4</superscript></para><para>Open<footnote><para>Slowly.</para></footnote></para>",
    ),
  );
  await section.selectText("10|4", "104|");
  await sendClipboardEvent(section.page, "paste", { "text/plain": "5" });
  await section.selectText("Open|\uFFFC", "Open\uFFFC|");
  await pressKeys(section.page, "Control+.", "Control+.");
  await expectPrinted(section, "10^5");
  await expectPrinted(section, "Slowly.");
});

test("a copied subsection keeps its title's markup, and refers to its own steps", async ({
  openImport,
}) => {
  const section = await openImport(
    createDocBook(
      '<section><title>10<superscript>4</superscript> h</title><procedure><step xml:id="flush"><para>Flush</para></step>' +
        '<step><para>Repeat <xref linkend="flush"/></para></step></procedure><para>End</para></section>',
    ),
  );
  const parent = (await section.peer.exportNodes()).find(({ type }) => type === "procedure")!.id;
  await expect(section.page.locator(".ProseMirror")).toContainText("Repeat Step 1");
  await pasteAt(section, "End|", await copyText(section, "Top|", "End|"));
  await section.peer.submitEdit("Bo", {
    op: "insert",
    parent,
    after: null,
    node: { type: "step", text: "Stop" },
  });
  await expectPrinted(section, "1.2 10^4 h 1. Flush 2. Repeat Step 1");
});

test("a heading in a list, and a moved row, change no numbering or column", async ({
  openImport,
}) => {
  const items = ["Stop", "Vent"]
    .map((text) => `<listitem><para>${text}</para></listitem>`)
    .join("");
  const section = await openImport(
    createDocBook(
      '<informaltable><tr><td rowspan="2">P1</td><td>10</td></tr><tr><td>11</td></tr><tr><td>P2</td><td>30</td></tr></informaltable>' +
        `<orderedlist numeration="upperalpha">${items}</orderedlist>`,
    ),
  );
  await section.selectText("11|");
  await pressKeys(section.page, "Alt+ArrowDown");
  await expect(section.page.getByTestId("notices")).toContainText("Split the cells");
  await section.selectText("Stop|");
  await clickAction(section.page, "Heading");
  await expectPrinted(section, "B. Vent");
});

test("the page and the clipboard have reused rows and cells, flags and exponents", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita(
      formatTable(
        3,
        '<row id="bolt"><entry>M8</entry><entry id="torque">25</entry><entry>dry</entry></row><row conref="#a/bolt"><entry/></row>' +
          '<row><entry>M9</entry><entry conref="#a/torque"/><entry>10<sup>4</sup></entry></row>' +
          '<row product="tug"><entry>M10</entry><entry>50</entry><entry>wet</entry></row>',
      ),
    ),
  );
  const rows = section.page.locator(".ProseMirror tr");
  await expect(rows).toHaveText([/M825dry/, /M825dry/, /M925104/, /product: tug/]);
  const copy = await copyText(section, "|M9", "104|");
  expect(copy["text/plain"]).toBe("M9\t25\t10⁴");
  await pasteAt(section, "|M10", copy);
  await expect(rows.last()).toContainText("M925104");
  await pasteAt(section, "|M9", { "text/plain": "M11\t77" });
  await expectPrinted(section, "M11 77 10^4");
});

test("struck-out text stays so in another program", async ({ openImport }) => {
  const section = await openImport(
    createDocBook('<para>50<emphasis role="strikethrough">45</emphasis></para>'),
  );
  const copy = await copyText(section, "|5045", "5045|");
  expect(copy["text/plain"]).toMatch(/^50 ?\[deleted: 45\]$/);
  expect(copy["text/html"]).toContain("<s>45</s>");
});

test("the outline neither fuses a keyed title nor splits a topic's body", async ({
  openImport,
}) => {
  const body = ["Seals", "Shafts"]
    .map((title) => `<section><title>${title}</title></section>`)
    .join("");
  const { page, peer } = await openImport(createDita(body, 'Start <keyword keyref="name"/>'));
  const before = await peer.exportNodes();
  await page.getByRole("treeitem", { name: "Start Aqua" }).click();
  await pressKeys(page, "F2");
  await expect(page.getByTestId("notices")).toContainText("Change it on its page");
  await page.getByRole("treeitem", { name: "Shafts" }).click();
  await pressKeys(page, "Alt+Enter");
  await expect(page.getByTestId("notices")).toContainText("cannot be split");
  expect(await peer.exportNodes()).toEqual(before);
});

test("the memory area names the entries of a DITA map", async ({ openImport }) => {
  const { page, peer } = await openImport(createDita(""));
  const panel = await openPanel(page, "Memory area");
  for (const [row, title] of [
    ["1.1 Pumps", "Pumps"],
    ["1 Engine", "Engine"],
  ] as const) {
    const node = (await getRow(page, row).getAttribute("data-node"))!;
    const { edit } = await peer.submitEdit("Bo", { op: "delete", node });
    await expect(panel.locator("h3")).toHaveText(title);
    await peer.submitEdit("Bo", { op: "undo", edit });
  }
});

test("the memory area's search finds a title from a DITA map", async ({ openImport }) => {
  const { peer } = await openImport(createDita(""));
  const node = (await peer.exportNodes()).find(({ type }) => type === "topichead")!.id;
  await peer.submitEdit("Bo", { op: "delete", node });
  const reply = await peer.api.requestJson("GET", "/memory", { query: { q: "Engine" } });
  expect(reply).toMatchObject({ items: [{ node }] });
});

test("a property without a type has its value under the other values", async ({ openImport }) => {
  const section = await openImport(
    createDita(
      "<properties><property><proptype>Gap</proptype><propvalue>10</propvalue></property><property><propvalue>20</propvalue></property></properties>",
    ),
  );
  const getLeft = async (text: string) =>
    (await section.page.locator(".ProseMirror").getByText(text, { exact: true }).boundingBox())!.x;
  expect(await getLeft("20")).toBe(await getLeft("10"));
  await section.selectText("10|");
  await section.page.keyboard.type("\n30");
  await expectPrinted(section, "Gap 10 30");
});

test("the history of a DITA map's entry has the rename of its topic", async ({ openImport }) => {
  const { page, peer } = await openImport(createDita(""));
  await peer.submitEdit("Bo", {
    op: "relabel",
    node: await peer.findNodeId("Pumps"),
    label: "Fans",
  });
  await expect(await openPanel(page, "History")).toContainText("renamed it");
});

test("Enter in a reused paragraph does not shorten its reuses", async ({ openImport }) => {
  const section = await openImport(
    createDita('<p id="oil">Hot. Isolate.</p><p>Reuse</p><p conref="#a/oil"/>'),
  );
  await section.selectText("Hot. |Isolate.");
  await pressKeys(section.page, "Enter");
  await waitUntilSaved(section.page);
  const html = await section.peer.exportText("html");
  expect(html.slice(html.lastIndexOf("Reuse"))).toContain("Isolate.");
});

test("an indent returns an outdented DITA section to its topic", async ({ openImport }) => {
  const { page, peer } = await openImport(
    createDita("<section><title>Seals</title><p>Oil</p></section>"),
  );
  const node = await peer.findNodeId("Seals");
  const getParent = async () => (await peer.api.getNode(node)).parent;
  const body = await getParent();
  await getRow(page, "1.1 Pumps").click();
  await pressKeys(page, "ArrowRight");
  await getRow(page, "1.1.1 Seals").click();
  await pressKeys(page, "Alt+Shift+ArrowLeft");
  await expect(getRow(page, "1.2 Seals")).toBeVisible();
  const outerParent = await getParent();
  await pressKeys(page, "Alt+Shift+ArrowRight");
  await expect.poll(getParent).not.toBe(outerParent);
  expect(await getParent()).toBe(body);
});

for (const { files, stored, expected, printed = expected } of [
  { files: createDita("<p>At 10<sup>4</sup></p>"), stored: "At 104", expected: "At 10⁴" },
  {
    files: QUANTITY_MODULE,
    stored: "Use 202 now",
    expected: "Use 20 ±2 [N.m] now",
    printed: "Use 20 ±2 N.m now",
  },
]) {
  test(`the panels quote an imported "${expected}" without fusing its numbers`, async ({
    openImport,
  }) => {
    const section = await openImport(files);
    const { page, peer } = section;
    const node = await peer.findNodeId(stored);
    await section.selectText(`${stored}|`);
    await peer.submitEdit("Bo", { op: "text", node, offset: 0, insert: "Oil. " });
    await expect(await openPanel(page, "History")).toContainText(`Oil. ${expected}`);
    for (const name of ["Edits", "Changes"]) {
      await expect(await openPanel(page, name)).toContainText(`Oil. ${printed}`);
    }
    const panel = await openPanel(page, "Replace");
    await panel.getByLabel("Find").fill("Oil");
    await panel.getByLabel("Replace with").fill("Grease");
    await expect(panel).toContainText(`Grease. ${printed}`);
  });
}

test("a copy keeps the warning of a paragraph that an earlier release imported", async ({
  openImport,
}) => {
  const formatModule = (name: string, content: string) =>
    `<dmodule><content><description><warning id="w">${name} hazard</warning>${content}</description></content></dmodule>`;
  const section = await openImport({
    "modules.xml": `<modules>${formatModule("Panel", '<para>Top</para><para warningRefs="w">Open <internalRef internalRefId="w"/></para><para>End</para>')}${formatModule("Deck", "<para>Walk</para>")}</modules>`,
  });
  const { page, peer } = section;
  // An earlier release stated no scopes.
  const lines = await peer.exportNodes();
  const { id: node } = lines.find(({ text }) => text.startsWith("Open"))!;
  const range = { node, from: 5, to: 6, type: "internalRef" };
  await peer.submitEdit(
    "Ben",
    ...lines.map(
      ({ id }) => ({ op: "setAttribute", node: id, name: "keel-scope", value: null }) as const,
    ),
    { op: "removeMark", ...range },
    { op: "addMark", ...range, attributes: { internalRefId: "w", "keel-object": "" } },
  );
  await page.reload();
  await expect(page.locator(".ProseMirror")).toContainText("End");
  const copy = await copyText(section, "To|p", "E|nd");
  const target = await peer.findNodeId("Walk");
  await page.goto(page.url().replace(/[0-9a-z]+-[0-9a-z]+$/, target));
  await expect(page.locator(".ProseMirror")).toContainText("Walk");
  await pasteAt(new OpenSection(page, peer, target), "Walk|", copy);
  await expectPrinted(section, "Walkp Warning: Panel hazard Open Panel hazard");
});

test("a reuse has a paragraph that is added between the parts of its target", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita('<p id="oil">Hot. Isolate.</p><p>Reuse</p><p conref="#a/oil"/>'),
  );
  await section.selectText("Hot. |Isolate.");
  await pressKeys(section.page, "Enter", "Enter", "ArrowUp");
  await section.page.keyboard.type("Vent.");
  await expectPrinted(section, "Reuse Hot. Vent. Isolate.");
});
