/** Replies that are overtaken by an edit's event, or by the user's next action. */
import type { Page } from "@playwright/test";
import type { NodeId } from "../../src/api/types";
import { holdReplies } from "../support/delays";
import { expect, test } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { expectOpenSection, getRow, indexNodes, openPanel, SMALL_MANUAL } from "../support/shell";

/** Renames `node` to "Renamed", and waits until `page` has handled the edit's event. */
async function renameNode(page: Page, peer: TestPeer, node: NodeId): Promise<void> {
  const panel = await openPanel(page, "Memory area");
  await expect(panel).toContainText("The memory area is empty");
  const deletion = { op: "delete", node: await peer.findNodeId("Coolers") } as const;
  await peer.submitEdit("Ben", { op: "relabel", node, label: "Renamed" }, deletion);
  await expect(panel).toContainText("Coolers");
}

test("the outline shows a title that changed while its row was loading", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await expect(getRow(page, "1 Hull")).toBeVisible();
  // Once this edit is shown, no refresh from the start is left that could repair the row.
  await peer.submitEdit("Ben", {
    op: "relabel",
    node: await peer.findNodeId("Hull"),
    label: "Bow",
  });
  await expect(getRow(page, "1 Bow")).toBeVisible();
  const { held, release } = await holdReplies(page, "**/outline", "Mast");
  const node = { type: "section", label: "Mast" };
  const { created } = await peer.submitEdit("Ben", { op: "insert", parent: "root", node });
  await held;
  await peer.submitEdit("Ben", { op: "relabel", node: created[0]!, label: "Funnel" });
  await expect(page.locator(".ProseMirror")).toContainText("Funnel");
  release();
  await expect(getRow(page, "4 Funnel")).toBeVisible();
});

test("the first page shows an edit made while it was loading", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = await peer.findNodeId("Deck");
  const page = await openEditor(peer, "Ada", node);
  await expect(page.locator(".ProseMirror h1")).toHaveText("Deck");
  const newTab = await page.context().newPage();
  const { held, release } = await holdReplies(newTab, "**/pages/*", "Deck");
  await newTab.goto(page.url());
  await held;
  await renameNode(newTab, peer, node);
  release();
  await expect(newTab.locator(".ProseMirror h1")).toHaveText("Renamed");
});

test("the breadcrumb shows a title that changed while its section was opening", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const getId = await indexNodes(peer);
  const page = await openEditor(peer, "Ada", getId("Anodes"));
  await expectOpenSection(page, "1.2 Anodes");
  const { held, release } = await holdReplies(page, "**/locations", "Deck");
  await getRow(page, "3 Deck").click();
  await held;
  await renameNode(page, peer, getId("Deck"));
  release();
  await expectOpenSection(page, "3 Renamed");
});

test("a second link into a section that is still loading opens it", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const getId = await indexNodes(peer);
  const page = await openEditor(peer, "Ada", getId("Anodes"));
  await expect(page.locator(".ProseMirror h1")).toHaveText("Anodes");
  const { held, release } = await holdReplies(page, "**/pages/*", "Deck");
  await getRow(page, "3 Deck").click();
  await held;
  await page.evaluate((node) => (location.hash = `#node=${node}`), getId("Grease the wires."));
  await expect(getRow(page, "Grease the wires.")).toBeVisible();
  release();
  await expect(page.locator(".ProseMirror h1")).toHaveText("Deck");
});
