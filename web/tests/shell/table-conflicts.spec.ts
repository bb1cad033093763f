/** The cards of the conflicts that table commands cause. */
import { clickAction, createManual, createTable, placeCaret } from "../page/support";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { editConcurrently, openPanel } from "../support/shell";

for (const [headline, firstActions, secondAction] of [
  ["A row lacks the value of its merged cell", ["Merge down"], "Insert row below"],
  ["A deleted column still has a merged value", ["Merge down", "Delete row"], "Delete column"],
] as const) {
  test(headline, async ({ startPeers, openEditor }) => {
    const [first, second] = await startPeers(createManual(createTable(["M8", "25"], ["M9", ""])));
    const cell = await first.findNodeId("25");
    const [ann, bo] = [await openEditor(first, "Ann", cell), await openEditor(second, "Bo", cell)];
    await editConcurrently(first, second, async () => {
      for (const [page, actions] of [
        [ann, firstActions],
        [bo, [secondAction]],
      ] as const) {
        await placeCaret(page, cell);
        for (const action of actions) await clickAction(page, action);
        await waitUntilSaved(page);
      }
    });

    const panel = await openPanel(ann, "Conflicts");
    await expect(panel).toContainText(headline);
    await expect(panel).toContainText("25");
    await panel.getByRole("button", { name: "Keep as it is" }).click();
    await expect(panel).not.toContainText(headline);
  });
}

test("A merged value may not apply to all its rows", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(createManual(createTable(["M8", "25"], ["M9", ""])));
  const cell = await first.findNodeId("25");
  const [ann, bo] = [await openEditor(first, "Ann", cell), await openEditor(second, "Bo", cell)];
  await editConcurrently(first, second, async () => {
    await placeCaret(ann, cell);
    await clickAction(ann, "Merge down");
    await waitUntilSaved(ann);
    await placeCaret(bo, cell);
    await bo.keyboard.type("0 ");
    await waitUntilSaved(bo);
  });

  const panel = await openPanel(ann, "Conflicts");
  await expect(panel).toContainText("A merged value may not apply to all its rows");
  await expect(panel).toContainText("did not see it in the row");
  await panel.getByRole("button", { name: "Keep as it is" }).click();
  await expect(panel).not.toContainText("A merged value may not apply");
});
