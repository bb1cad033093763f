/** A command on the page changes the selection and nothing else. */
import { expect } from "../support/fixtures";
import { createSection, openPanel, pressKeys } from "../support/shell";
import { createLine, parseRows, test, TORQUE_TABLE } from "./open-section";
import {
  clickAction,
  createParagraph,
  expectGrid,
  expectTexts,
  placeCaret,
  sendClipboardEvent,
} from "./support";

const PROCEDURE = createLine(
  "procedure",
  "",
  createLine(
    "step",
    "Stop it",
    createLine("warning", "Hot"),
    ...["Vent it", "Tag", "Lock"].map((text) => createLine("step", text)),
  ),
);

test("deleting across the lines of a warning or step keeps the rest", async ({ openSection }) => {
  const lines = ["Hot oil", "Wear gloves", "Stand clear"].map(createParagraph);
  const section = await openSection(createLine("warning", "", ...lines), PROCEDURE);
  await section.selectText("Hot |oil", "Stand |clear");
  await pressKeys(section.page, "Delete");
  await section.selectText("Stop| it", "Vent |it");
  await pressKeys(section.page, "Delete");
  await section.expectExport(
    "warning:",
    " para:Hot clear",
    "procedure:",
    " step:Stop",
    "  step:it",
    "  step:Tag",
    "  step:Lock",
  );
});

test("Ctrl+A and a key replace the content, and keep the section and its title", async ({
  openSection,
}) => {
  const section = await openSection(
    PROCEDURE,
    createParagraph("Intro"),
    createSection("Seals", "Inspect"),
  );
  await section.selectText("In|tro");
  await pressKeys(section.page, "Control+a", "x");
  await section.expectExport("para:x");
  expect(await section.peer.api.getNode(section.id)).toMatchObject({
    label: "Pumps",
    state: "live",
  });
  const card = (await openPanel(section.page, "Memory area")).getByRole("article", {
    name: "Seals",
  });
  await card.getByRole("button", { name: "Restore", exact: true }).click();
  await expect(section.page.locator(".ProseMirror h1")).toHaveText("Seals");
  await expectTexts(section.page, ["Inspect"]);
});

test("Delete is refused once after a colleague moves a block into the selection", async ({
  openSection,
}) => {
  const section = await openSection(...["One", "Two", "Keep"].map(createParagraph));
  const { page, peer, id } = section;
  await section.selectText("O|ne", "Tw|o");
  await peer.submitEdit("Bo", { op: "move", node: await peer.findNodeId("Two"), parent: id });
  await expectTexts(page, ["One", "Keep", "Two"]);
  await pressKeys(page, "Delete");
  await expect(page.getByTestId("notices")).toContainText("someone has rearranged");
  await section.expectExport("para:One", "para:Keep", "para:Two");
});

test("a drag down a column selects only that column", async ({ openSection }) => {
  const section = await openSection(TORQUE_TABLE);
  await section.dragMouse("25", "50");
  await expect(section.page.locator(".page-selected-cell")).toHaveText(["25", "50"]);
  await pressKeys(section.page, "Delete");
  await expectGrid(section.page, parseRows("Bolt,Torque,Preload", "M8,,20,16", "M10,,40,26"));
});

test("Tab selects a cell's value, and Shift+Down extends down its column", async ({
  openSection,
}) => {
  const section = await openSection(TORQUE_TABLE);
  await section.selectText("M10|");
  await pressKeys(section.page, "Tab", "5", "5");
  await section.selectText("|20");
  await pressKeys(section.page, "Shift+ArrowDown", "Delete");
  await expectGrid(section.page, parseRows("Bolt,Torque,Preload", "M8,25,,16", "M10,55,,26"));
});

test("an unsaved row keeps its values in their columns when a column is deleted", async ({
  openSection,
}) => {
  const section = await openSection(TORQUE_TABLE);
  const { page } = section;
  // The deletion is saved once the row exists, and the row once it is shown without that column.
  for (const [url, expected] of [
    ["**/tables/*/edits", ["", "", "", "38"]],
    ["**/v1/edits", ["", "", "38"]],
  ] as const) {
    await page.route(url, async (route) => {
      await expect(page.locator("tr").last().locator("td")).toHaveText(expected);
      await route.continue();
    });
  }
  await section.selectText("M10|");
  await clickAction(page, "Delete column");
  await placeCaret(page, await section.peer.findNodeId("26"));
  await sendClipboardEvent(page, "paste", { "text/plain": "26\n38\n" });
  await page.locator(".ProseMirror").blur(); // Runs the deferred paste.
  await expectGrid(page, parseRows("Torque,Preload", "25,20,16", "50,40,26", ",,38"));
});

test("values stay under their headings when a column moves beside a merged one", async ({
  openSection,
}) => {
  const section = await openSection(TORQUE_TABLE);
  const { page } = section;
  await section.selectText("16|");
  await clickAction(page, "Move column left");
  await expectGrid(page, parseRows("Bolt,Preload,Torque", "M8,16,25,20", "M10,26,50,40"));
  await section.selectText("25|");
  await clickAction(page, "Move column left");
  await expect(page.getByTestId("notices")).toContainText("would change a merged cell");
  await section.selectText("Torque|");
  await clickAction(page, "Move column left");
  await expectGrid(page, parseRows("Bolt,Torque,Preload", "M8,25,20,16", "M10,50,40,26"));
  await expect(page.locator("td[colspan='2']")).toHaveText("Torque");
});

test("Enter at the start of a step keeps its node, warning and substeps with its text", async ({
  openSection,
}) => {
  const section = await openSection(PROCEDURE);
  const step = await section.peer.findNodeId("Stop it");
  await section.selectText("|Stop it");
  await pressKeys(section.page, "Enter");
  await section.expectExport(
    "procedure:",
    " step:",
    " step:Stop it",
    "  warning:Hot",
    "  step:Vent it",
    "  step:Tag",
    "  step:Lock",
  );
  expect(await section.peer.findNodeId("Stop it")).toBe(step);
});

test("Shift+Tab on the first substep keeps the order", async ({ openSection }) => {
  const section = await openSection(PROCEDURE);
  await section.selectText("Vent| it");
  await pressKeys(section.page, "Shift+Tab");
  await section.expectExport(
    "procedure:",
    " step:Stop it",
    "  warning:Hot",
    " step:Vent it",
    "  step:Tag",
    "  step:Lock",
  );
});

test("Tab nests a bullet, and never sends the next word elsewhere", async ({ openSection }) => {
  const section = await openSection(
    createLine("itemizedlist", "", createLine("listitem", "Tools")),
  );
  await section.selectText("Tools|");
  await pressKeys(section.page, "Tab");
  await section.page.keyboard.type(" needed\n");
  await pressKeys(section.page, "Tab");
  await section.page.keyboard.type("Torque wrench");
  await section.expectExport(
    "itemizedlist:",
    " listitem:Tools needed",
    "  itemizedlist:",
    "   listitem:Torque wrench",
  );
});
