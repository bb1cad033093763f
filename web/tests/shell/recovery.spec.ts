import { createManual, createParagraph, expectTexts, placeCaret, readTexts } from "../page/support";
import { expect, test, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import {
  expectOpenSection,
  expectRows,
  getRow,
  indexNodes,
  openPanel,
  SMALL_MANUAL,
} from "../support/shell";

test("the memory area is searched, opened and restored from", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  const [page, observer] = await Promise.all([openEditor(first, "Ada"), openEditor(second, "Ben")]);
  const panel = await openPanel(page, "Memory area");
  await expect(panel).toContainText("The memory area is empty");
  await second.submitEdit("Ben", { op: "delete", node: getId("Engine") });
  await second.submitEdit("Cy", { op: "delete", node: getId("Deck") });
  await expect(panel.getByRole("article")).toHaveText([
    /Deleted by Cy, today/,
    /with 3 items.*Ben/,
  ]);

  await panel.getByRole("searchbox").fill("torque");
  await expect(panel.getByRole("article")).toHaveText([/Torque to 50 Nm/]);
  await panel.getByRole("button", { name: "Engine" }).click();
  await expectOpenSection(page, "Engine");
  await panel.getByRole("button", { name: "Restore", exact: true }).click();
  await expectRows(observer, ["Manual", "1 Hull", "2 Engine"]);

  await panel.getByRole("searchbox").clear();
  await panel
    .getByRole("article", { name: "Deck" })
    .getByRole("button", { name: "Restore into…" })
    .click();
  await page.getByRole("dialog").getByRole("combobox").fill("Hull");
  await page.keyboard.press("Enter");
  await expect(getRow(page, "1.3 Deck")).toHaveAttribute("aria-current", "page");
});

test("history restores an earlier title, position and text", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  const [section, paragraph] = [getId("Deck"), getId("Grease the wires.")];
  await second.submitEdit("Ben", { op: "relabel", node: section, label: "Ramp" });
  await second.submitEdit("Cy", { op: "move", node: section, parent: getId("Hull") });
  await second.submitEdit("Ben", {
    op: "text",
    node: paragraph,
    offset: 0,
    delete: 6,
    insert: "Oil",
  });
  await waitForConvergence(first, second);
  const page = await openEditor(first, "Ada", section);
  await expectOpenSection(page, "1.3 Ramp");
  const versions = (await openPanel(page, "History")).getByRole("listitem");
  await expect(versions).toContainText([
    "Cy moved it into “Hull”",
    "Ben renamed it",
    "Created in “Manual”",
  ]);
  await versions.last().getByRole("button", { name: "Restore this version" }).click();
  await expectOpenSection(page, "1.3 Deck");
  await versions.last().getByRole("button", { name: "Move it back here" }).click();
  await expectOpenSection(page, "3 Deck");

  await getRow(page, "3 Deck").click();
  await page.keyboard.press("ArrowRight");
  await getRow(page, "Oil the wires.").click({ button: "right" });
  await page.getByRole("menuitem", { name: "Show history" }).click();
  await expect(versions).toContainText(["Ben changed the text", "Grease the wires."]);
  await versions.last().getByRole("button", { name: "Restore this version" }).click();
  await expect
    .poll(async () => (await second.api.getNode(paragraph)).text)
    .toBe("Grease the wires.");
});

test("a deleted chapter shows only what its restore brings back", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const getId = await indexNodes(peer);
  await peer.submitEdit("Ben", { op: "delete", node: getId("Injectors") });
  await peer.submitEdit("Cy", { op: "delete", node: getId("Engine") });
  const page = await openEditor(peer, "Ada");
  const panel = await openPanel(page, "Memory area");
  await panel.getByRole("searchbox").fill("torque");
  await expect(panel.getByRole("article")).toHaveText([
    /^Injectors.*Deleted by Ben.*Torque/,
    /^Engine.*with 1 item.*Torque/,
  ]);
  await panel.getByRole("button", { name: "Engine" }).click();
  const headings = page.locator(".ProseMirror :is(h1, h2)");
  await expect(headings).toHaveText(["Engine", "Coolers"]);
  await expect(page.locator(".page-missing")).toHaveText(/Deleted separately.*Injectors/);
  await panel
    .getByRole("article", { name: "Engine" })
    .getByRole("button", { name: "Restore", exact: true })
    .click();
  await expect(page.getByTestId("notices")).toContainText("“Injectors” was deleted separately");
  await panel
    .getByRole("article", { name: "Injectors" })
    .getByRole("button", { name: "Restore", exact: true })
    .click();
  await expectOpenSection(page, "2.1 Injectors");
});

for (const [name, key, offset] of [
  ["join", "Delete", undefined],
  ["split", "Enter", 9],
] as const) {
  test(`a version from before a ${name} is restored with each sentence once`, async ({
    startPeers,
    openEditor,
  }) => {
    const texts = ["Open it. Set 50 Nm.", "Close it."];
    const [peer] = await startPeers(createManual(...texts.map(createParagraph)), 1);
    const node = await peer.findNodeId(texts[0]!);
    const page = await openEditor(peer, "Ada", node);
    await placeCaret(page, node, offset);
    await page.keyboard.press(key);
    await waitUntilSaved(page);
    const changed = await readTexts(page);
    await placeCaret(page, node);
    const versions = (await openPanel(page, "History")).getByRole("listitem");
    await versions.last().getByRole("button", { name: "Restore this version" }).click();
    await expectTexts(page, texts);
    await page.keyboard.press("Control+z");
    await expectTexts(page, changed);
  });
}
