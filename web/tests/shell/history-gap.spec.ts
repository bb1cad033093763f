import type { UnreadPage } from "../../src/api/review-types";
import type { HistoryItem, ItemPage } from "../../src/api/types";
import { expect, test } from "../support/fixtures";
import { indexNodes, openPanel, createSection } from "../support/shell";

test("a change list with a history gap says so, and is completed when the gap is filled", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(
    { type: "book", label: "Manual", children: [createSection("Hull")] },
    1,
  );
  const ids = await indexNodes(peer);
  await peer.api.submitEdit("Ben", [{ op: "relabel", node: ids("Hull"), label: "Keel" }], "rename");
  const page = await openEditor(peer, "Ada");
  await page.route("**/api/v1/changes?*", async (route) => {
    const json = (await (await route.fetch()).json()) as UnreadPage;
    for (const change of json.items.flatMap(({ changes }) => changes)) {
      Object.assign(change, { kind: "unknown", before: undefined, after: undefined });
    }
    await route.fulfill({ json: { ...json, complete: false } });
  });
  const panel = await openPanel(page, "Changes");
  await expect(panel.getByRole("region", { name: "Missing edits" })).toBeVisible();
  await expect(panel).toContainText("lacks the history to show how");
  await expect(panel.getByRole("button", { name: "Mark as read" })).toBeEnabled();
  await page.unrouteAll({ behavior: "wait" });
  await expect(panel).toContainText("renamed");
  await expect(panel.getByRole("region", { name: "Missing edits" })).toBeHidden();
});

test("an incomplete history says that the latest versions may be missing, and offers no restore", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(
    { type: "book", label: "Manual", children: [createSection("Hull"), createSection("Deck")] },
    1,
  );
  const ids = await indexNodes(peer);
  await peer.api.submitEdit("Ben", [{ op: "relabel", node: ids("Hull"), label: "Keel" }], "rename");
  const page = await openEditor(peer, "Ada");
  await page.route("**/api/v1/nodes/*/history?*", async (route) => {
    const json = (await (await route.fetch()).json()) as ItemPage<HistoryItem>;
    const items = json.items.slice(-1).map((item) => ({ ...item, parent: ids("Deck") }));
    await route.fulfill({ json: { ...json, items, complete: false } });
  });
  await page.getByRole("treeitem", { name: "Keel" }).click();
  const panel = await openPanel(page, "History");
  await expect(panel.locator("blockquote")).toHaveText(["Hull"]);
  await expect(panel).toContainText("may lack the latest versions");
  await expect(panel.getByRole("button", { name: /Restore|Move it back/ })).toHaveCount(0);
  await page.unrouteAll({ behavior: "wait" });
  await peer.api.submitEdit("Ben", [{ op: "relabel", node: ids("Hull"), label: "Bow" }], "again");
  await expect(panel.getByRole("button", { name: "Restore this version" })).toHaveCount(2);
  await expect(panel).not.toContainText("may lack the latest versions");
});
