/** Commands on imported blocks keep their reuses, conditions and columns. */
import { expect } from "../support/fixtures";
import { pressKeys } from "../support/shell";
import { copyText, createDita, createDocBook, expectPrinted, pasteAt, test } from "./open-import";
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

test("a paste is refused if a row has no cell for a value", async ({ openImport }) => {
  const section = await openImport(
    createDocBook(
      "<informaltable><tr><th>A</th><th>B</th></tr><tr><td>x</td></tr></informaltable>",
    ),
  );
  await pasteAt(section, "|x", { "text/plain": "M12\t85\n" });
  await expect(section.page.getByTestId("notices")).toContainText("has no cell");
  await expectPrinted(section, "A B x");
});

test("keys and pasted lines in a segmented list keep each value under its heading", async ({
  openImport,
}) => {
  const section = await openImport(
    createDocBook(
      "<segmentedlist><segtitle>Bolt</segtitle><segtitle>Dry</segtitle><segtitle>Oiled</segtitle><seglistitem><seg>M10</seg><seg>50</seg><seg>40</seg></seglistitem></segmentedlist>",
    ),
  );
  await section.selectText("M10|");
  await pressKeys(section.page, "Enter", "Backspace", "Backspace", "Backspace", "Enter");
  await sendClipboardEvent(section.page, "paste", { "text/plain": "55\nNm" });
  await expectPrinted(section, "Bolt: M10 Dry: 55 Nm Oiled: 40");
});

test("Enter in a list with columns shifts no member", async ({ openImport }) => {
  const members = ["M10", "50", "M12", "85"].map((text) => `<member>${text}</member>`).join("");
  const section = await openImport(
    createDocBook(`<simplelist type="horiz" columns="2">${members}</simplelist>`),
  );
  await section.selectText("50|");
  await pressKeys(section.page, "Enter", "x");
  await expectPrinted(section, "M12x");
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
