/** A dialog's request names what its user saw, so a colleague's change meanwhile is never overwritten. */
import type { Conflict, ItemPage } from "../../src/api/types";
import { createParagraph } from "../page/support";
import { test } from "../page/open-section";
import { expect } from "../support/fixtures";

test("a hull mark conflicts with one that arrived while its dialog was open", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("Weld it."));
  const { page, peer } = section;
  for (const name of ["H-101", "H-102"])
    await peer.api.requestJson("POST", "/hulls", { body: { name } });
  const node = await peer.findNodeId("Weld it.");
  await page.locator("[data-text]").click();
  await page.getByRole("button", { name: "Hulls" }).click();
  const dialog = page.getByRole("dialog", { name: "Hulls" });
  await dialog.getByLabel("Content to mark").selectOption(node);
  await dialog.getByRole("checkbox", { name: "H-101" }).check();

  await peer.api.requestJson("POST", `/nodes/${node}/hulls`, { body: { hulls: ["H-102"] } });
  await dialog.getByRole("button", { name: "Mark" }).click();

  await expect(dialog).toBeHidden();
  const { items } = await peer.api.requestJson<ItemPage<Conflict>>("GET", "/conflicts");
  expect(items.map(({ sides }) => sides.map(({ value }) => value))).toEqual([["H-101", "H-102"]]);
});

test("a proposal does not apply to a number that changed while its dialog was open", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("40"));
  const { page, peer } = section;
  await section.selectText("|40", "40|");
  await page.getByRole("button", { name: "Comments" }).click();
  await page.getByRole("button", { name: "Comment on the selection" }).click();
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel(/^Comment/).fill("Too low");
  await dialog.getByLabel("Propose other words").check();
  await dialog.getByLabel("Replacement").fill("45");

  await peer.submitEdit("Ben", {
    op: "text",
    node: await peer.findNodeId("40"),
    offset: 2,
    insert: "0",
  });
  await dialog.getByRole("button", { name: "Add comment" }).click();

  await expect(page.getByRole("article")).toContainText(
    "The paragraph has changed since this proposal",
  );
  await expect(page.getByRole("button", { name: "Apply" })).toHaveCount(0);
});
