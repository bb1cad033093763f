/** Keys stay in the cell or step that the user chose. */
import { expect } from "../support/fixtures";
import { createLine, test } from "./open-section";
import { createParagraph, createTable, expectTexts, pressKey } from "./support";

test("Backspace erases no text that it has not joined", async ({ openSection }) => {
  const section = await openSection(
    createParagraph("Stop."),
    createTable(["Nut", "M12"]),
    createLine("procedure", "", createLine("step", "Torque to 125")),
    createParagraph("Close it."),
    createLine("warning", "", createParagraph("Hot.")),
  );
  const { page } = section;

  for (const start of ["|Stop.", "|Nut", "M12|", "|Torque to 125", "|Close it.", "|Hot."]) {
    await section.selectText(start);
    await pressKey(page, "Backspace", 6);
  }

  await expectTexts(page, ["Stop.", "Nut", "", "Torque to 125", "Close it.", "Hot."]);
  await expect(page.locator(".ProseMirror h1")).toHaveText("Pumps");
  await expect(page.getByTestId("notices")).toContainText("Backspace stops here");
});

test("a row that a colleague has deleted shows typing, and Tab goes to its next cell", async ({
  openSection,
}) => {
  const section = await openSection(createTable(["Bolt", "M16", "120"], ["Nut", "M12", "80"]));
  const { page, peer } = section;
  await section.selectText("M12|");
  const { parent } = await peer.api.getNode(await peer.findNodeId("M12"));
  await peer.submitEdit("Bo", { op: "delete", node: parent! });
  await expect(page.getByTestId("page-banner")).toBeVisible();
  const expected = ["Bolt", "M16", "120", "Nut", "M12x1", "95"];

  for (const key of ["x", "1", "Tab", "9", "5"]) await page.keyboard.press(key);

  await expectTexts(page, expected);
  await page.getByTestId("page-banner").getByRole("button", { name: "Restore" }).click();
  await expect(page.getByTestId("page-banner")).toBeHidden();
  await expectTexts(page, expected);
});
