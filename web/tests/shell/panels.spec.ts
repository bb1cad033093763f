/** What a panel, dialog or printed sheet says is true, also after others' edits. */
import type { NodeId } from "../../src/api/types";
import { FORMATS } from "../../src/page/model/vocabulary";
import { test } from "../page/open-section";
import { createManual, createParagraph, createTable, sendClipboardEvent } from "../page/support";
import { holdReplies } from "../support/delays";
import { expect, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import {
  createSection,
  editConcurrently,
  indexNodes,
  openPanel,
  pressKeys,
} from "../support/shell";

/** Replaces the first two characters of `node` twice. */
async function createConflict(peer: TestPeer, node: NodeId): Promise<void> {
  const { revision } = await peer.api.getNode(node);
  for (const insert of ["55", "60"]) {
    await peer.submitEdit("Bo", { op: "text", node, offset: 0, delete: 2, insert, revision });
  }
}

test("the second click of a double click resolves no conflict", async ({ openSection }) => {
  const { page, peer } = await openSection(createParagraph("50 Nm"), createParagraph("40 Nm"));
  const getId = await indexNodes(peer);
  for (const text of ["50 Nm", "40 Nm"]) await createConflict(peer, getId(text));
  const buttons = (await openPanel(page, "Conflicts")).getByRole("button", { name: "Use this" });
  await expect(buttons).toHaveCount(2);
  await buttons.first().click();
  await expect(buttons).toHaveCount(1);
  await buttons.dispatchEvent("click", { detail: 2 });
  await waitUntilSaved(page);
  expect((await peer.exportNodes()).filter(({ conflicts }) => conflicts)).toHaveLength(1);
});

test("a conflict card follows its sentence, also into the memory area", async ({ openSection }) => {
  const { page, peer } = await openSection(createParagraph("50 Nm on a dry thread"));
  const node = await peer.findNodeId("50 Nm on a dry thread");
  await createConflict(peer, node);
  const panel = await openPanel(page, "Conflicts");
  await expect(panel).toContainText("shown now");
  await peer.submitEdit("Bo", { op: "text", node, offset: 11, delete: 3, insert: "wet" });
  await expect(panel).toContainText("wet thread");
  const { baseVersion } = await peer.api.requestJson<{ baseVersion: string }>(
    "GET",
    `/pages/${node}`,
  );
  await peer.submitEdit("Bo", { op: "text", node, offset: 21, insert: "s" });
  await peer.api.submitEdit("Cy", [{ op: "delete", node }], "deletion", baseVersion);
  await expect(panel).toContainText("This paragraph is deleted");
  await expect(panel).not.toContainText("shown now");
});

test("Changes, Edits and the view of the draft show a new edit", async ({ openSection }) => {
  const { page, peer } = await openSection(createParagraph("Drain"));
  const node = await peer.findNodeId("Drain");
  const prependText = (insert: string) =>
    peer.submitEdit("Bo", { op: "text", node, offset: 0, insert });
  const panel = await openPanel(page, "Changes");
  await expect(panel).toContainText("You are up to date");
  await prependText("Stop. ");
  await expect(panel).toContainText("1 person made 1 edit");
  await openPanel(page, "Edits");
  await expect(panel.getByRole("button", { name: "Revert…" }).first()).toBeVisible();
  await prependText("Lock. ");
  await expect(panel).toContainText("Lock.");
  await openPanel(page, "Releases");
  await panel.getByLabel("Show the manual as of").fill("2999-01-01T00:00");
  await panel.getByRole("button", { name: "Show" }).click();
  await expect(page.locator("#viewer-sheet")).toContainText("Lock.");
  await prependText("Tag. ");
  await expect(page.locator("#viewer-sheet")).toContainText("Tag.");
});

test("History restores a replaced text and a removed format", async ({ openSection }) => {
  const section = await openSection({
    ...createParagraph("104"),
    marks: [{ from: 2, to: 3, ...FORMATS.superscript }],
  });
  const { page, peer } = section;
  const node = await peer.findNodeId("104");
  await section.selectText("104|");
  await peer.submitEdit("Bo", { op: "removeMark", node, from: 2, to: 3, type: "superscript" });
  await expect(page.locator(".ProseMirror sup")).toHaveCount(0);
  const panel = await openPanel(page, "History");
  await panel.getByRole("button", { name: "Restore this version" }).click();
  await expect(page.locator(".ProseMirror sup")).toHaveText("4");
  await peer.submitEdit("Bo", { op: "text", node, offset: 0, insert: "0.35 " });
  await peer.submitEdit("Bo", { op: "text", node, offset: 0, delete: 4, insert: "See the sheet" });
  await expect(panel).toContainText("See the sheet");
  await expect(panel).toContainText("0.35");
});

test("History asks before it moves a node back into a deleted section", async ({ openSection }) => {
  const { page, peer, id } = await openSection(createParagraph("Drain"));
  const chapter = await peer.findNodeId("Hull");
  await peer.submitEdit(
    "Bo",
    { op: "move", node: id, parent: "root" },
    { op: "delete", node: chapter },
  );
  await (
    await openPanel(page, "History")
  )
    .getByRole("button", { name: "Move it back here" })
    .click();
  await expect(page.getByRole("dialog", { name: "Move into a deleted section?" })).toBeVisible();
});

test("a release asks again after a conflict has arrived", async ({ openSection }) => {
  const { page, peer } = await openSection(createParagraph("50 Nm"));
  const panel = await openPanel(page, "Releases");
  await panel.getByPlaceholder("Revision B").fill("A");
  await panel.getByRole("button", { name: "Issue release" }).click();
  await createConflict(peer, await peer.findNodeId("50 Nm"));
  await page.getByRole("button", { name: "Issue it" }).click();
  await expect(page.getByRole("dialog")).toContainText("1 open conflict");
});

test("unsaved text is not silently left out of an export, and is printed as a draft", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("Drain"));
  const { page } = section;
  await section.selectText("Drain|");
  await page.route("**/api/v1/edits", (route) => route.abort());
  await pressKeys(page, "!");
  const footer = await page.evaluate(() => {
    dispatchEvent(new Event("beforeprint"));
    return document.adoptedStyleSheets[0]?.cssRules[0]?.cssText;
  });
  expect(footer).toContain("Not a release: unsaved draft");
  await page.getByRole("button", { name: "Print or export" }).click();
  await page.getByRole("dialog").getByRole("button", { name: "Print" }).click();
  await expect(page.getByRole("dialog")).toContainText("not saved yet");
});

test("a wide table is printed within the sheet", async ({ openSection }) => {
  const { page } = await openSection(createTable(Array<string>(14).fill("Responsibility")));
  await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
  await page.setViewportSize({ width: 700, height: 900 });
  await page.emulateMedia({ media: "print" });
  const { x, width } = (await page.locator(".printout td").last().boundingBox())!;
  expect(x + width).toBeLessThanOrEqual(700);
});

test("a copy says that it lacks the subsections that are shown as links", async ({
  openSection,
}) => {
  const subsections = ["A", "B", "C", "D", "E"].map((label) =>
    createSection(label, ...Array<string>(90).fill("Text")),
  );
  const section = await openSection(createParagraph("Top"), ...subsections);
  await section.selectText("Top|");
  await pressKeys(section.page, "Control+a");
  await sendClipboardEvent(section.page, "copy", {});
  await expect(section.page.getByTestId("notices")).toContainText("were not copied");
});

test("a paste is unsaved while its picture uploads, and lands where it was made", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("Top"), createParagraph("150 Nm"));
  const { page } = section;
  await section.selectText("Top|");
  const upload = await holdReplies(page, "**/api/v1/blobs", "");
  const source = await page.evaluate(() => document.createElement("canvas").toDataURL());
  await sendClipboardEvent(page, "paste", { "text/html": `<p>Fit</p><img src="${source}">` });
  await upload.held;
  await expect(page.getByTestId("save-state")).toHaveAttribute("data-state", "saving");
  await pressKeys(page, "ArrowRight", "ArrowRight");
  upload.release();
  await section.expectExport("para:Top", "para:Fit", "image:", "para:150 Nm");
});

for (const name of ["History", "Edits", "Memory area"] as const) {
  test(`${name} quotes an exponent as an exponent`, async ({ openSection }) => {
    const section = await openSection({
      ...createParagraph("At 104"),
      marks: [{ from: 5, to: 6, ...FORMATS.superscript }],
    });
    const { page, peer } = section;
    const node = await peer.findNodeId("At 104");
    await section.selectText("At 104|");
    await peer.submitEdit("Bo", { op: "text", node, offset: 6, insert: " Pa" });
    if (name === "Memory area") await peer.submitEdit("Bo", { op: "delete", node });
    const panel = await openPanel(page, name);
    await expect(panel).toContainText(/At 10. Pa/);
    expect(await panel.innerText()).not.toContain("At 104");
  });
}

test("a conflict card quotes the exponent of each side", async ({ startPeers, openEditor }) => {
  const marks = [{ from: 5, to: 6, ...FORMATS.superscript }];
  const [first, second] = await startPeers(
    createManual({ ...createParagraph("At 104 Pa"), marks }),
  );
  const node = await first.findNodeId("At 104 Pa");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ann", { op: "text", node, offset: 3, delete: 1, insert: "2" });
    await second.submitEdit("Bo", { op: "text", node, offset: 3, delete: 1, insert: "3" });
  });
  const panel = await openPanel(await openEditor(first, "Ann", node), "Conflicts 1");
  await expect(panel.locator("q")).toHaveCount(2);
  expect((await panel.locator("q").allTextContents()).sort()).toEqual(["At 20⁴ Pa", "At 30⁴ Pa"]);
  await expect(panel).toContainText(/At [23]0⁴ Pa/);
});

test("Edits raises the right digit after a paragraph break", async ({ openSection }) => {
  const marks = [{ from: 8, to: 9, ...FORMATS.superscript }];
  const { page, peer } = await openSection({ ...createParagraph("Stop. 106 Pa"), marks });
  const node = await peer.findNodeId("Stop. 106 Pa");
  await peer.submitEdit(
    "Bo",
    { op: "splitText", node, offset: 6 },
    { op: "text", node, offset: 0, insert: "Now " },
  );
  await expect(await openPanel(page, "Edits")).toContainText(/Now Stop\.\D*10⁶ Pa/);
});
