import type { Operation } from "../../src/api/types";
import { expect, test } from "../support/fixtures";
import { editConcurrently, indexNodes, openPanel, SMALL_MANUAL } from "../support/shell";

const TORQUE = "Torque to 50 Nm.";

function createSplice(node: string, offset: number, insert: string): Operation {
  return { op: "text", node, offset, delete: 2, insert };
}

test("a card highlights the differences, and previews both changes before it saves them", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const node = (await indexNodes(first))(TORQUE);
  const page = await openEditor(first, "Ada");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", createSplice(node, 10, "55"));
    await second.submitEdit("Ben", createSplice(node, 13, "N·m"));
  });
  const shownText = (await first.api.getNode(node)).text;
  const panel = await openPanel(page, "Conflicts 1");
  await expect(
    panel.getByRole("listitem").filter({ hasText: "Ada wrote" }).locator("mark"),
  ).toHaveText("55 Nm.");

  await panel.getByRole("button", { name: "Take both changes…" }).click();
  const preview = panel.getByRole("blockquote");
  await expect(preview).toContainText("55 N·m.");
  await panel.getByRole("radio", { name: "50" }).check();
  await expect(preview).toContainText("50 N·m.");
  await panel.getByRole("radio", { name: "changed by Ada" }).check();
  await expect(preview).toContainText("55 N·m.");
  expect((await first.api.getNode(node)).text).toBe(shownText);

  await panel.getByRole("button", { name: "Save this text" }).click();
  await expect(panel).toContainText("No conflicts");
  expect((await first.api.getNode(node)).text).toBe("Torque to 55 N·m.");
});

test("a card names the row and the column of a cell", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const children = [
    ["Gas", "Limit"],
    ["Oxygen", "21%"],
    ["Benzene", "10 ppm"],
  ].map((texts) => ({
    type: "row",
    children: texts.map((text) => ({ type: "entry", text })),
  }));
  const parent = (await indexNodes(first))("Deck");
  await first.submitEdit("Ada", { op: "insert", parent, node: { type: "table", children } });
  const node = (await indexNodes(first))("10 ppm");
  const page = await openEditor(first, "Ada");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", createSplice(node, 0, "5"));
    await second.submitEdit("Ben", createSplice(node, 0, "2"));
  });

  await expect(await openPanel(page, "Conflicts 1")).toContainText(
    "Row 3 “Benzene”, column 2 “Limit”",
  );
});

test("a card shows and applies a side whose text only the history has", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const node = (await indexNodes(first))(TORQUE);
  await first.submitEdit("Ada", createSplice(node, 10, "77"));
  await expect.poll(async () => (await second.api.getNode(node)).text).toContain("77");
  await editConcurrently(first, second, async () => {
    for (let count = 0; count < 150; count++) {
      await first.submitEdit("Ada", createSplice(node, 10, String(10 + (count % 40))));
    }
    await second.submitEdit("Ben", createSplice(node, 13, "lbf"));
  });
  expect(JSON.stringify(await first.api.requestJson("GET", "/conflicts"))).toContain("[…]");

  const panel = await openPanel(await openEditor(first, "Ada"), "Conflicts 1");
  const side = panel.getByRole("listitem").filter({ hasText: "Ben wrote" });
  await expect(side).toContainText("Torque to 77 lbf.");
  await side.getByRole("button").click();
  await expect.poll(async () => (await first.api.getNode(node)).text).toBe("Torque to 77 lbf.");
  await expect(panel).toContainText("No conflicts");
});
