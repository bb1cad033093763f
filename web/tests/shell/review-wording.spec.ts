import { writeFile } from "node:fs/promises";
import type { Conflict, ItemPage, Mark, Operation } from "../../src/api/types";
import { expect, test } from "../support/fixtures";
import { editConcurrently, indexNodes, openPanel, SMALL_MANUAL } from "../support/shell";

const TOPICS = `<dita>
  <topic id="pump"><title>Pump</title><body><p>Drain it.</p><p>Flush it.</p><p>Use <ph id="value">18</ph> Nm.</p></body></topic>
  <topic id="valve"><title>Valve</title><body><p>Apply <ph conref="#pump/value"/> bar.</p></body></topic>
</dita>`;

async function writeTopics(): Promise<string> {
  const path = test.info().outputPath("topics.dita");
  await writeFile(path, TOPICS);
  return path;
}

test("Replace lists an occurrence that is shown but not stored", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(await writeTopics(), 1);
  const panel = await openPanel(await openEditor(peer, "Ada"), "Replace");
  await panel.getByLabel("Find").fill("18 bar");
  await expect(panel.getByLabel("Generated occurrences")).toContainText("Apply 18 bar.");
  await expect(panel).not.toContainText("No title or text");
});

test("Changes names the topic that a paragraph has left", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(await writeTopics(), 1);
  const getId = await indexNodes(peer);
  await peer.submitEdit("Ben", { op: "move", node: getId("Flush it."), parent: getId("Valve") });
  const panel = await openPanel(await openEditor(peer, "Ada"), "Changes");
  await expect(panel).toContainText(/paragraph moved from “[\d. ]*Pump”/);
});

test("a replacement closes the notice of its failed attempt", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = (await indexNodes(peer))("Grease the wires.");
  const page = await openEditor(peer, "Ada");
  const panel = await openPanel(page, "Replace");
  await panel.getByLabel("Find").fill("Grease");
  await expect(panel).toContainText("1 occurrence");
  await peer.submitEdit("Ben", { op: "text", node, offset: 0, insert: "Grease it. " });
  await panel.getByRole("button", { name: "Replace all" }).click();
  await expect(page.getByTestId("notices")).toContainText("Nothing was replaced");
  await expect(panel).toContainText("2 occurrences");
  await panel.getByRole("button", { name: "Replace all" }).click();
  await expect(page.getByTestId("notices")).toContainText("Replaced 2 occurrences");
  expect(await page.getByTestId("notices").innerText()).not.toContain("Nothing was replaced");
});

test("Changes announces no section that it does not list", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = (await indexNodes(peer))("Deck");
  await peer.submitEdit("Ada", { op: "relabel", node, label: "Main deck" });
  for (const label of ["Car deck", "Main deck"])
    await peer.submitEdit("Ben", { op: "relabel", node, label });
  const panel = await openPanel(await openEditor(peer, "Ada"), "Changes");
  await expect(panel).toContainText("These edits left no difference");
  await expect(panel).not.toContainText("listed first");
});

test("opposite choices about a deletion get a card", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  const node = getId("Deck");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", { op: "move", node, parent: getId("Hull") });
    await second.submitEdit("Ben", { op: "delete", node });
  });
  const conflict = (await first.api.requestJson<ItemPage<Conflict>>("GET", "/conflicts")).items[0]!
    .id;
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", { op: "dismiss", conflict });
    await second.submitEdit("Ben", { op: "dismiss", conflict }, { op: "delete", node });
  });
  const panel = await openPanel(await openEditor(first, "Ada"), "Conflicts 1");
  await expect(panel.getByRole("listitem")).toContainText(["Ben deleted it", "Ada kept it"]);
  await panel.getByRole("button", { name: "Restore it" }).click();
  await expect(panel).toContainText("No conflicts");
  expect((await first.api.getNode(node)).state).toBe("live");
});

test("History names the author of a value that was split off", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = (await indexNodes(peer))("Torque to 50 Nm.");
  await peer.submitEdit("Ben", { op: "text", node, offset: 10, delete: 2, insert: "95" });
  await peer.submitEdit("Cy", { op: "splitText", node, offset: 10 });
  const page = await openEditor(peer, "Ada");
  const panel = await openPanel(page, "History");
  await page.getByText("95 Nm.").click();
  const versions = panel.getByRole("listitem");
  await expect(versions).toContainText(["Cy split it off", "Ben changed the text", "50 Nm."]);
  await expect(versions.getByRole("button", { name: "Restore this version" })).toHaveCount(0);
});

test("a conflict and History tell apart two values of a footnote and of a unit", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const node = (await indexNodes(first))("Torque to 50 Nm.");
  const page = await openEditor(first, "Ada", node);
  const createSplice = (footnote: string, unit: string): Operation => ({
    op: "text",
    node,
    offset: 10,
    delete: 2,
    insert: "55\ufffc",
    insertedMarks: [
      { from: 0, to: 2, type: "quantityValue", attributes: { quantityUnitOfMeasure: unit } },
      {
        from: 2,
        to: 3,
        type: "footnote",
        attributes: { "keel-object": `<para>${footnote}</para>` },
      },
    ],
  });
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", createSplice("Dry", "N.m"));
    await second.submitEdit("Ben", createSplice("Oiled", "kN.m"));
  });

  const sides = (await openPanel(page, "Conflicts 1")).getByRole("listitem");
  await expect(sides.filter({ hasText: "Ada wrote" })).toContainText("55 [N.m][footnote: Dry]");
  await expect(sides.filter({ hasText: "Ben wrote" })).toContainText("55 [kN.m][footnote: Oiled]");
  await page.locator("[data-text]").getByText("Torque to", { exact: true }).click();
  await expect(await openPanel(page, "History")).toContainText("[footnote: ");
});

test("Changes names a hull that was added", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  await peer.api.requestJson("POST", "/hulls", { body: { name: "H-101", author: "Ben" } });
  const panel = await openPanel(await openEditor(peer, "Ada"), "Changes");
  await expect(panel).toContainText("gained the hull H-101");
});

for (const [type, attributes, expected] of [
  ["superscript", {}, "10⁵"],
  ["emphasis", { role: "strikethrough" }, "105 [deleted: 5]"],
  ["emphasis", { role: "bold" }, "105 [bold: 5]"],
] as const) {
  test(`every view tells ${expected} from 105`, async ({ startPeers, openEditor }) => {
    const [first, second] = await startPeers(SMALL_MANUAL);
    const node = (await indexNodes(first))("Torque to 50 Nm.");
    const splice = { op: "text", node, offset: 10, delete: 2, insert: "105" } as const;
    const mark: Mark = { from: 2, to: 3, type, attributes };
    await editConcurrently(first, second, async () => {
      await first.submitEdit("Cy", splice);
      await second.submitEdit("Ben", { ...splice, insertedMarks: [mark] });
    });
    const page = await openEditor(first, "Ada", node);

    const views = [page.locator(".page-conflict-badge"), await openPanel(page, "Conflicts 1")];
    for (const view of views) {
      await expect(view).toContainText(`Torque to ${expected} Nm.`);
      await expect(view).toContainText("Torque to 105 Nm.");
    }
    await views[1]!
      .getByRole("listitem")
      .filter({ hasText: "Cy wrote" })
      .getByRole("button")
      .click();
    await expect(views[0]!).toHaveCount(0);
    await first.submitEdit("Di", { op: "addMark", node, ...mark, from: 12, to: 13 });
    await expect(
      (await openPanel(page, "Edits")).getByRole("article").first().locator("ins"),
    ).toContainText(expected.replace("105 ", ""));
    await page.locator("[data-text]").click();
    await expect(await openPanel(page, "History")).toContainText(`Torque to ${expected} Nm.`);
  });
}
