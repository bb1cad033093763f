import { test } from "../page/open-section";
import { clickAction, createTable, expectGrid } from "../page/support";
import { expect } from "../support/fixtures";
import { openPanel } from "../support/shell";

test("restoring the title of a table keeps its columns", async ({ openSection }) => {
  const section = await openSection({ ...createTable(["M8", "25"]), label: "Bolts" });
  const { page, peer } = section;
  const node = await peer.findNodeId("Bolts");
  await peer.submitEdit("Ben", { op: "relabel", node, label: "Studs" });
  await expect(page.locator(".ProseMirror")).toContainText("Studs");
  await section.selectText("25|");
  await clickAction(page, "Move column left");
  await expectGrid(page, [["25", "M8"]]);
  await section.selectText("Studs|");
  const versions = (await openPanel(page, "History")).getByRole("listitem");

  await versions
    .filter({ hasText: "Bolts" })
    .getByRole("button", { name: "Restore this version" })
    .click();

  await expect(page.locator(".ProseMirror")).toContainText("Bolts");
  await expectGrid(page, [["25", "M8"]]);
});
