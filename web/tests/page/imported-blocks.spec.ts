/** Commands on imported blocks keep their reuses, conditions and columns. */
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
import type { OpenSection } from "./open-section";
import { clickAction, sendClipboardEvent } from "./support";

const REUSED_PARAGRAPH = '<p id="x">Open. Close.</p><p>Reuse</p><p conref="#a/x"/><p>End</p>';
const TWO_LINES = { "text/plain": "Wait.\nVent." };

test("a reuse has the lines that are pasted or typed inside its target", async ({ openImport }) => {
  const section = await openImport(createDita(REUSED_PARAGRAPH));
  await pasteAt(section, "Open. |Close.", TWO_LINES);
  await section.selectText("Open. |");
  await section.page.keyboard.type("\nStop.");
  await expectPrinted(section, "Reuse Open. Stop. Wait. Vent. Close. End");
});

test("a reuse has the lines that are pasted over its target", async ({ openImport }) => {
  const section = await openImport(createDita(REUSED_PARAGRAPH));
  await section.selectText("|Open. Close.", "Open. Close.|");
  await sendClipboardEvent(section.page, "paste", TWO_LINES);
  await expectPrinted(section, "Reuse Wait. Vent. End");
});

test("a heading does not shorten a reused list", async ({ openImport }) => {
  const section = await openImport(
    createDita(
      '<p>Reuse</p><ol conref="#a/x"><li/></ol><p>Source</p><ol id="x"><li>Open</li><li>Close</li></ol>',
    ),
  );
  await section.selectText("Open|");
  await clickAction(section.page, "Heading");
  await expectPrinted(section, "Reuse 1. Open 2. Close Source");
});

test("items keep the condition of the list that they leave", async ({ openImport }) => {
  const section = await openImport(
    createDita('<ol><li>One<ol product="tug"><li>Sub</li><li>Later</li></ol></li></ol>'),
  );
  await section.selectText("|Sub");
  await pressKeys(section.page, "Shift+Tab");
  await expectPrinted(section, "2. Sub");
  const items = (await section.peer.exportNodes()).filter(
    ({ attributes }) => attributes?.product === "tug",
  );
  expect(items.map(({ text }) => text)).toEqual(["Sub", "Later"]);
});

test("steps that are pasted into another procedure keep the flag of theirs", async ({
  openImport,
}) => {
  const formatStep = (text: string) => `<step><para>${text}</para></step>`;
  const section = await openImport(
    createDocBook(
      `<procedure revisionflag="deleted">${formatStep("One")}${formatStep("Two")}</procedure><procedure>${formatStep("Stop")}</procedure>`,
    ),
  );
  await pasteAt(section, "Stop|", await copyText(section, "|One", "Two|"));
  await expectPrinted(section, "3.");
  const steps = (await section.peer.exportNodes()).filter(({ type }) => type === "step");
  expect(steps.slice(2).map(({ attributes }) => attributes?.revisionflag)).toEqual([
    undefined,
    "deleted",
    "deleted",
  ]);
});

/** Checks that `action` shows `notice`, and changes neither the manual nor the selection. */
async function expectRefusal(
  { page, peer }: OpenSection,
  notice: string,
  action: () => Promise<unknown>,
) {
  const readState = async () => {
    await waitUntilSaved(page);
    return [await peer.exportText("xml"), await page.evaluate(() => getSelection()!.toString())];
  };
  const before = await readState();
  await action();
  await expect(page.getByTestId("notices")).toContainText(notice);
  expect(await readState()).toEqual(before);
}

const SHORT_ROWS: [files: Record<string, string>, expected: string][] = [
  [
    createDocBook(
      "<informaltable><tr><th>A</th><th>B</th></tr><tr><td>x</td></tr></informaltable>",
    ),
    "<tr><td>M12</td><td>85</td></tr>",
  ],
  [
    createDita(
      "<simpletable><strow><stentry>A</stentry><stentry>B</stentry></strow><strow><stentry>x</stentry></strow></simpletable>",
    ),
    "<strow><stentry>M12</stentry><stentry>85</stentry></strow>",
  ],
  [
    createDita(
      "<properties><prophead><proptypehd>A</proptypehd><propdeschd>B</propdeschd></prophead><property><proptype>x</proptype></property></properties>",
    ),
    "<property><proptype>M12</proptype><propdesc>85</propdesc></property>",
  ],
];

for (const [files, expected] of SHORT_ROWS) {
  test(`a paste adds the omitted last entry of ${expected}`, async ({ openImport }) => {
    const section = await openImport(files);
    const readXml = async () =>
      (await section.peer.exportText("xml")).replace(/<\?keel-export.*|(?<=>)\s+/g, "");
    const original = await readXml();
    await pasteAt(section, "|x", { "text/plain": "M12\t85\n" });
    await expectPrinted(section, "A B M12 85");
    expect(await readXml()).toContain(expected);
    await section.undoStep();
    expect(await readXml()).toBe(original);
  });
}

test("a paste into an omitted middle entry is refused, and loses nothing", async ({
  openImport,
}) => {
  const section = await openImport(
    createDocBook(
      "<informaltable><tr><th>A</th><th>B</th><th>C</th></tr><tr><td>x</td></tr></informaltable>",
    ),
  );
  await section.selectText("|x", "x|");
  await expectRefusal(section, "has no cell", () =>
    sendClipboardEvent(section.page, "paste", { "text/plain": "M12\t85\n" }),
  );
});

const formatRow = (attributes: string, ...values: string[]) =>
  `<row ${attributes}>${values.map((value) => `<entry>${value}</entry>`).join("")}</row>`;

test("column commands apply to each group under the same headings", async ({ openImport }) => {
  const formatGroup = (head: string, ...values: string[]) =>
    `<tgroup cols="3">${head}<tbody>${formatRow("", ...values)}</tbody></tgroup>`;
  const head = `<thead>${formatRow("", "Bolt", "Dry", "Oiled")}</thead>`;
  const groups =
    formatGroup(head, "M8", "25", "20") +
    formatGroup("", "M10", "50", "40") +
    formatGroup(head, "M12", "80", "65");
  const section = await openImport(createDocBook(`<informaltable>${groups}</informaltable>`));
  await section.selectText("|25");
  await clickAction(section.page, "Move column right");
  await expectPrinted(section, "Bolt Oiled Dry M8 20 25 M10 40 50 Bolt Dry Oiled M12 80 65");
  await section.undoStep();
  await section.selectText("|50");
  await clickAction(section.page, "Delete column");
  await expectPrinted(section, "Bolt Oiled M8 20 M10 40 Bolt Dry Oiled M12 80 65");
});

for (const [notice, row] of [
  ["merged cell", '<row><entry namest="a" nameend="b">All</entry><entry>5</entry></row>'],
  ["reused rows", formatRow('conref="#a/r"', "")],
] as const) {
  test(`a column move that one group refuses for its ${notice} changes no group`, async ({
    openImport,
  }) => {
    const columns = ["a", "b", "c"].map((name) => `<colspec colname="${name}"/>`).join("");
    const section = await openImport(
      createDita(
        `<table><tgroup cols="3">${columns}<thead>${formatRow("", "Bolt", "Dry", "Oiled")}</thead><tbody>${row}</tbody></tgroup>` +
          `<tgroup cols="3"><tbody>${formatRow("", "M10", "50", "40")}</tbody></tgroup></table>` +
          formatTable(3, formatRow('id="r"', "M8", "25", "20")),
      ),
    );
    await section.selectText("|Dry");
    await expectRefusal(section, notice, () => clickAction(section.page, "Move column right"));
  });
}

test("a column command that only a later group refuses changes no group", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita(
      `<table><tgroup cols="3"><thead>${formatRow("", "Bolt", "Dry", "Oiled")}</thead><tbody>${formatRow("", "M10", "50", "40")}</tbody></tgroup>` +
        `<tgroup cols="3"><tbody>${formatRow('conref="#a/r"', "")}</tbody></tgroup></table>` +
        formatTable(3, formatRow('id="r"', "M8", "25", "20")),
    ),
  );
  await section.selectText("|Dry");
  await expectRefusal(section, "reused rows", () => clickAction(section.page, "Move column right"));
  await expectPrinted(section, "Bolt Dry Oiled M10 50 40 M8 25 20");
});

test("copy, paste and Enter put no value into a reused row, or under another heading", async ({
  openImport,
}) => {
  const rows =
    formatRow("", "M10", "50", "40") +
    formatRow('conref="#a/r"', "") +
    formatRow("", "M12", "80", "65");
  const section = await openImport(
    createDita(formatTable(3, rows) + formatTable(3, formatRow('id="r"', "M8", "25", "20"))),
  );
  await section.selectText("|50", "65|");
  await expectRefusal(section, "Nothing was copied", () =>
    sendClipboardEvent(section.page, "cut", {}),
  );
  await expectRefusal(section, "Nothing was pasted", () =>
    sendClipboardEvent(section.page, "paste", { "text/plain": "51\n26\n81\n" }),
  );
  await section.selectText("50|");
  await pressKeys(section.page, "Enter", ..."81");
  await expectPrinted(section, "M10 50 40 M8 25 20 M12 81 65");
});

const formatSegmentedList = (dry: string) =>
  "<segmentedlist><segtitle>Bolt</segtitle><segtitle>Dry</segtitle><segtitle>Oiled</segtitle>" +
  `<seglistitem><seg>M10</seg><seg>${dry}</seg><seg>40</seg></seglistitem></segmentedlist>`;

test("keys and pasted lines in a segmented list keep each value under its heading", async ({
  openImport,
}) => {
  const section = await openImport(createDocBook(formatSegmentedList("50")));
  await section.selectText("M10|");
  await pressKeys(section.page, "Enter", "Backspace", "Backspace", "6", "Enter", "4");
  await expectPrinted(section, "Bolt: M10 Dry: 6 Oiled: 4 ");
  await section.selectText("|6", "4|");
  await expectRefusal(section, "one value at a time", () =>
    sendClipboardEvent(section.page, "paste", { "text/plain": "120\n100" }),
  );
  await expectPrinted(section, "Bolt: M10 Dry: 6 Oiled: 4 ");
});

test("a copy of a segmented list keeps an empty value", async ({ openImport }) => {
  const section = await openImport(
    createDocBook(`${formatSegmentedList("")}<para>End</para><para>Target</para>`),
  );
  await pasteAt(section, "Target|", await copyText(section, "|Top", "End|"));
  await expectPrinted(section, "Target Top Bolt Dry Oiled Bolt: M10 Dry: Oiled: 40");
});

test("a reuse keeps its text when a heading is pasted into its target", async ({ openImport }) => {
  const section = await openImport(
    createDita('<p>Reuse</p><p conref="#a/x"/><p>Source</p><p id="x">Open. Close.</p><p>Other</p>'),
  );
  await pasteAt(section, "Open. |Close.", { "text/html": "<h2>Seals</h2><p>Oil</p>" });
  await expectPrinted(section, "Reuse Open. Close. Source");
});

test("a reuse has the copied paragraphs that are pasted over its target", async ({
  openImport,
}) => {
  const section = await openImport(createDita(`<p>Wait.</p><p>Mid</p>${REUSED_PARAGRAPH}`));
  const copy = await copyText(section, "|Top", "Wait.|");
  await section.selectText("|Open. Close.", "Open. Close.|");
  await sendClipboardEvent(section.page, "paste", copy);
  await expectPrinted(section, "Reuse Top Wait. End");
});

test("an outdent adds no condition of the parent item, and puts no warning under one", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita(
      '<ol><li product="tug">Open<ol><li>Vent</li></ol></li><li>Stop<ol product="tug"><li>Drain</li></ol><note>Hot</note></li></ol>',
    ),
  );
  await section.selectText("|Vent");
  await pressKeys(section.page, "Shift+Tab");
  await expectPrinted(section, "2. Vent 3. Stop");
  await section.selectText("|Drain");
  await expectRefusal(section, "not outdented", () => pressKeys(section.page, "Shift+Tab"));
});

test("a paste with exponents into a listing keeps spaces and numbering", async ({ openImport }) => {
  const section = await openImport(createDocBook("<screen>5</screen><screen>Do:</screen>"));
  await pasteAt(section, "5|", {
    "text/html": "<span> 20 m<sup>3</sup></span>",
    "text/plain": " 20 m3",
  });
  await pasteAt(section, "Do:|", {
    "text/html": "<ol start=4><li>2 m<sup>3</sup><li>Stop</ol>",
    "text/plain": "4. 2 m3\n5. Stop",
  });
  await expectPrinted(section, "5 20 m³ Do:4. 2 m³ 5. Stop");
});

test("Enter in a list with columns shifts no member", async ({ openImport }) => {
  const members = ["M10", "50", "M12", "85"].map((text) => `<member>${text}</member>`).join("");
  const section = await openImport(
    createDocBook(`<simplelist type="horiz" columns="2">${members}</simplelist>`),
  );
  await section.selectText("50|");
  await pressKeys(section.page, "Enter", "x");
  await expectPrinted(section, " x ");
  await expectPrinted(section, "column 2] 85");
});

test("a row does not move above the heading row of a simple table", async ({ openImport }) => {
  const section = await openImport(
    createDita(
      "<simpletable><sthead><stentry>Dry</stentry></sthead><strow><stentry>50</stentry></strow></simpletable>",
    ),
  );
  await section.selectText("50|");
  await pressKeys(section.page, "Alt+ArrowUp", "0");
  await expectPrinted(section, "Dry 500");
});

test("a paste into a listing omits struck-out text and keeps exponents", async ({ openImport }) => {
  const section = await openImport(createDocBook("<literallayout>Set:</literallayout>"));
  await pasteAt(section, "Set:|", {
    "text/html": "<p>max <s>45</s>50</p><p>10<sup>3</sup></p>",
    "text/plain": "max 4550\n103",
  });
  await expectPrinted(section, "Set:max 50 10³");
});

test("a lettered list with an exponent keeps both if it is pasted in a listing", async ({
  openImport,
}) => {
  const section = await openImport(createDocBook("<screen>Do:</screen>"));
  await pasteAt(section, "Do:|", {
    "text/html": "<ol type=a><li>2 m<sup>3</sup><li>Stop</ol>",
    "text/plain": "a. 2 m3\nb. Stop",
  });
  await expectPrinted(section, "Do: a. 2 m^3 b. Stop");
});

test("swapping the first two items of a reused range keeps both in the reuse", async ({
  openImport,
}) => {
  const items = ["Stop", "Vent", "Open"].map((text) => `<li id="${text}">${text}</li>`).join("");
  const section = await openImport(
    createDita(`<ol>${items}</ol><p>Reuse</p><ol><li conref="#a/Stop" conrefend="#a/Open"/></ol>`),
  );
  await section.selectText("|Stop");
  await pressKeys(section.page, "Alt+ArrowDown");
  await expectPrinted(section, "1. Vent 2. Stop 3. Open Reuse");

  await expectPrinted(section, "Reuse 1. Vent 2. Stop 3. Open");
});
