/** The Edits panel shows what an edit's author changed. */
import { expect, test } from "../support/fixtures";
import { editConcurrently, indexNodes, openPanel, SMALL_MANUAL } from "../support/shell";

test("an edit in a conflicted sentence shows no other author's change", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const node = (await indexNodes(first))("Torque to 50 Nm.");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", { op: "text", node, offset: 10, delete: 2, insert: "55" });
    await second.submitEdit("Ben", { op: "text", node, offset: 0, delete: 6, insert: "M8" });
  });
  await expect.poll(async () => (await second.api.getStatus()).hasHistory).toBe(true);
  const panel = await openPanel(await openEditor(second, "Ben", node), "Edits");
  await expect(panel.locator("ins").filter({ hasText: /M8|55/ }).first()).toBeVisible();
  expect((await panel.locator("del").allInnerTexts()).join(" ")).not.toMatch(/M8|55/);
});
