import type { Page } from "@playwright/test";
import { expect } from "../support/fixtures";
import { createSection, getRow, pressKeys } from "../support/shell";
import { createLine, parseRows, test, TORQUE_TABLE } from "./open-section";
import { createParagraph, expectGrid, expectTexts, pasteData, sendClipboardEvent } from "./support";

const TORQUE_ROWS = parseRows("Bolt,Torque,Preload", "M8,25,20,16", "M10,50,40,26");

const listStepNumbers = (page: Page) =>
  page.locator("[data-step]").evaluateAll((steps) => steps.map(({ dataset }) => dataset.step));

test("a table with a merged cell is copied and moved with its layout", async ({ openSection }) => {
  const section = await openSection(
    createParagraph("Before"),
    TORQUE_TABLE,
    createParagraph("After"),
  );
  const { page } = section;
  await section.selectText("Before|", "|After");
  await pressKeys(page, "Control+x");
  await expectGrid(page, []);
  await pressKeys(page, "Control+End", "Control+v", "Control+Enter", "Control+v");
  await expectGrid(page, [...TORQUE_ROWS, ...TORQUE_ROWS]);
  await expect(page.locator("td[colspan='2']")).toHaveText(["Torque", "Torque"]);
});

test("cells that are cut from mid-row keep their columns", async ({ openSection }) => {
  const section = await openSection(TORQUE_TABLE, createParagraph("After it"));
  const { page } = section;
  await section.selectText("|20", "After| it");
  await pressKeys(page, "Control+x", "Control+End", "Control+v");
  await expectGrid(
    page,
    parseRows("Bolt,Torque,Preload", "M8,25,,", ",,,", ",,20,16", "M10,50,40,26"),
  );
  await section.undoStep();
  await section.undoStep();
  await section.dragMouse("20", "26");
  await pressKeys(page, "Control+x");
  expect(await page.evaluate(() => navigator.clipboard.readText())).toBe("20\t16\n40\t26");
  await section.selectText("25|");
  await pressKeys(page, "Control+v");
  await expectGrid(page, parseRows("Bolt,Torque,Preload", "M8,20,16,", "M10,40,26,"));
});

test("cut and paste moves a subsection, so references follow it", async ({ openSection }) => {
  const section = await openSection(
    createParagraph("Intro"),
    createSection("Seals", "Inspect", "Renew"),
    createSection("Shafts", "Align"),
  );
  const { page, peer } = section;
  const seals = await peer.findNodeId("Seals");
  await section.selectText("|Seals", "Renew|");
  await pressKeys(page, "Control+x", "Control+End", "Control+v");
  await section.expectExport(
    "para:Intro",
    "section:Shafts",
    " para:Align",
    "section:Seals",
    " para:Inspect",
    " para:Renew",
  );
  await section.selectText("|Seals", "Renew|");
  await pressKeys(page, "Control+x");
  await getRow(page, "1.2 Valves").click();
  await expectTexts(page, ["Close the valve."]);
  await section.selectText("Close the valve.|");
  await pressKeys(page, "Control+v", "!");
  await expectTexts(page, ["Close the valve.", "Inspect", "Renew!"]);
  await section.expectExport("para:Intro", "section:Shafts", " para:Align");
  expect(await peer.api.getNode(seals)).toMatchObject({
    state: "live",
    label: "Seals",
    parent: await peer.findNodeId("Valves"),
  });
});

test("a paste after the undo of a cut copies", async ({ openSection }) => {
  const section = await openSection(createSection("Seals", "Inspect"));
  await section.selectText("|Seals", "Inspect|");
  await pressKeys(section.page, "Control+x");
  await section.expectExport();
  await section.undoStep();
  await pressKeys(section.page, "Control+End", "Control+v");
  await section.expectExport("section:Seals", " para:Inspect", "section:Seals", " para:Inspect");
});

test("a cut that is pasted back gives the same text", async ({ openSection }) => {
  const section = await openSection(
    ...["Set 120 bar", "Wait", "Open 45 degrees"].map(createParagraph),
  );
  await section.selectText("Set 12|0 bar", "Open 4|5 degrees");
  await pressKeys(section.page, "Control+x", "Control+v");
  await section.expectExport("para:Set 120 bar", "para:Wait", "para:Open 45 degrees");
});

test("a cell, a row or a column overwrites cells", async ({ openSection }) => {
  const section = await openSection(TORQUE_TABLE);
  for (const [type, content, ...rows] of [
    ["text/html", "<table><tr><td>30</table>", "M8,30,20,16", "M10,50,40,26"],
    ["text/html", '<span data-sheets-root="1">30</span>', "M8,30,20,16", "M10,50,40,26"],
    ["text/plain", "30", "M8,30,20,16", "M10,50,40,26"],
    ["text/plain", "30 Nm", "M8,30 Nm,20,16", "M10,50,40,26"],
    ["text/plain", " to 30", "M8,25 to 30,20,16", "M10,50,40,26"],
    ["text/plain", "30\r\n", "M8,30,20,16", "M10,50,40,26"],
    ["text/plain", "30\t\t18", "M8,30,,18", "M10,50,40,26"],
    ["text/plain", "30\n\n90", "M8,30,20,16", "M10,,40,26", ",90,,"],
    ["text/plain", '"30\ndry"\t3/4"', 'M8,30dry,3/4",16', "M10,50,40,26"],
  ]) {
    await section.selectText("25|");
    await pasteData(section.page, type!, content!);
    await expectGrid(section.page, parseRows("Bolt,Torque,Preload", ...rows));
    await section.undoStep();
  }
  await pasteData(section.page, "text/plain", "1\t2\t3\t4");
  await expect(section.page.getByTestId("notices")).toContainText("4 columns do not fit");
  await expectGrid(section.page, TORQUE_ROWS);
});

test("paragraphs land inside a warning, and a heading at the caret", async ({ openSection }) => {
  const section = await openSection(
    createLine("warning", "Hot", createParagraph("Oil")),
    createParagraph("First"),
    createParagraph("Last"),
  );
  for (const caret of ["Hot|", "Oil|"]) {
    await section.selectText(caret);
    await pasteData(section.page, "text/plain", "A\nB");
  }
  await section.selectText("First|");
  await pasteData(section.page, "text/html", "<h2>Tools</h2><p>Key</p>");
  await section.expectExport(
    "warning:Hot",
    " para:A",
    " para:B",
    " para:Oil",
    " para:A",
    " para:B",
    "para:First",
    "section:Tools",
    " para:Key",
    " para:Last",
  );
});

test("struck-out text is left out, and the Symbol font is decoded", async ({ openSection }) => {
  const section = await openSection(createParagraph("Intro"));
  await section.selectText("Intro|");
  await sendClipboardEvent(section.page, "paste", {
    "text/html": `<style><!-- .font5 {text-decoration: line-through} .font6 {font-family: Symbol, serif} --></style>
    <p><s>45</s>50<p><del>45</del><ins>50</ins><p><span class=msoDel>45</span>50
    <p><span style="text-decoration: underline line-through">45</span>50<p><font class=font5>45</font>50
    <p>25 <span style="font-family:Symbol">m</span>m<p>4 k<font class=font6>W</font> <font face=Symbol>\uF0B1</font>1
    <p style="font-family:'Segoe UI Symbol'">25 mm`,
  });
  await expectTexts(section.page, [
    "Intro",
    "50",
    "50",
    "50",
    "50",
    "50",
    "25 µm",
    "4 kΩ ±1",
    "25 mm",
  ]);
});

test("a pasted list keeps counting after a note", async ({ openSection }) => {
  const section = await openSection(createParagraph("Intro"));
  const createItem = (level: number, marker: string) =>
    `<p style="mso-list:l0 level${level} lfo1"><span style="mso-list:Ignore">${marker}.</span>Do</p>`;
  const note = "<p>Note</p>";
  for (const [html, expected] of [
    [`<ol><li>Do<li>Do</ol>${note}<ol start=3><li>Do</ol>`, "1 2 3"],
    ["<ol start=7><li>Do<li>Do</ol>", "7 8"],
    [
      createItem(1, "1") +
        createItem(2, "a") +
        note +
        createItem(2, "b") +
        note +
        createItem(1, "2"),
      "1 a b 2",
    ],
  ]) {
    await section.selectText("Intro|");
    await pasteData(section.page, "text/html", html!);
    await expect.poll(() => listStepNumbers(section.page)).toEqual(expected!.split(" "));
    await section.undoStep();
  }
});
