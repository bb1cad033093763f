import type { Operation } from "../../src/api/types";
import { expect, test, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import { runKeel, type TestPeer } from "../support/peer";
import {
  createSection,
  editConcurrently,
  expectRows,
  getRow,
  indexNodes,
  openPanel,
  SMALL_MANUAL,
} from "../support/shell";

const OIL_MANUAL = {
  type: "book",
  label: "Manual",
  children: [
    createSection("Engine oil", "Drain the oil.", "Add 5 l of oil.", "Clean the boiler."),
    createSection("Winch", "Check the oil level."),
  ],
};

async function listContent(peer: TestPeer): Promise<string[]> {
  return (await peer.exportNodes()).slice(1).map(({ label, text }) => label + text);
}

const prependText = (node: string, insert: string): Operation => ({
  op: "text",
  node,
  offset: 0,
  insert,
});

test("a replacement made offline has a preview, and merges with a colleague's typing", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(OIL_MANUAL);
  const getId = await indexNodes(first);
  const page = await openEditor(first, "Ada");
  await editConcurrently(first, second, async () => {
    await second.submitEdit("Ben", prependText(getId("Drain the oil."), "First: "));
    const panel = await openPanel(page, "Replace");
    await panel.getByLabel("Find").fill("oil");
    await panel.getByLabel("Replace with").fill("lubricant");
    await expect(panel.getByRole("status")).toHaveText("5 occurrences in 5 items");
    await panel.getByLabel("Whole words").check();
    await panel.getByLabel("Where").selectOption("1 Engine oil");
    await expect(panel.getByRole("status")).toHaveText("3 occurrences in 3 items");
    await expect(panel.locator("ins")).toHaveText(["lubricant", "lubricant.", "lubricant."]);
    await panel.getByRole("button", { name: "Replace all" }).click();
    await expect(page.getByTestId("notices")).toContainText("Replaced 3 occurrences of “oil”.");
    await expect(page.getByTestId("unsent-count")).toContainText("1 edit");
  });
  expect(await listContent(second)).toEqual([
    "Engine lubricant",
    "First: Drain the lubricant.",
    "Add 5 l of lubricant.",
    "Clean the boiler.",
    "Winch",
    "Check the oil level.",
  ]);
  await page.keyboard.press("Control+z");
  await expect.poll(() => listContent(second)).toContain("First: Drain the oil.");
});

test("a colleague's edits are reverted offline, and later work stays", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(OIL_MANUAL);
  const getId = await indexNodes(first);
  await runKeel("replace", "--data", second.dataDirectory, "--author", "Ben", "oil", "gas");
  await second.submitEdit("Ben", { op: "delete", node: getId("Winch") });
  await second.submitEdit("Cy", { op: "relabel", node: getId("Engine oil"), label: "Lubrication" });
  const page = await openEditor(first, "Ada");
  await editConcurrently(first, second, async () => {
    await second.submitEdit("Cy", prependText(getId("Drain the oil."), "First: "));
    const panel = await openPanel(page, "Edits");
    await expect(panel.getByRole("article")).toHaveCount(3);
    await panel.getByLabel("Person").fill("Ben");
    await expect(panel.getByRole("article")).toContainText([
      "section deleted",
      "One edit of 5 items",
    ]);
    await panel.getByRole("button", { name: "Revert all that match" }).click();
    await expect(panel.getByRole("region", { name: "Kept" })).toContainText("1 Lubrication");
    await expect(panel.getByRole("region", { name: "Preview" })).toContainText("section restored");
    await panel.getByRole("button", { name: "Revert 2 edits" }).click();
    await expect(page.getByTestId("notices")).toContainText(
      "Reverted 2 edits. Not reverted, because of later changes: 1 item.",
    );
    await expect(panel.getByRole("region", { name: "Preview" })).toBeHidden();
    await expect(panel.getByRole("region", { name: "Kept" })).toContainText("1 Lubrication");
  });
  expect(await listContent(second)).toEqual([
    "Lubrication",
    "First: Drain the oil.",
    "Add 5 l of oil.",
    "Clean the boiler.",
    "Winch",
    "Check the oil level.",
  ]);
});

test("the changes of a shift away with a crew are named, highlighted, and kept until they are read", async ({
  startPeers,
  openEditor,
}) => {
  const [laptop, desk, crewmate] = await startPeers(SMALL_MANUAL, 3);
  const getId = await indexNodes(laptop);
  const torque = getId("Torque to 50 Nm.");
  await editConcurrently(desk, laptop, async () => {
    await laptop.submitEdit("Ada", prependText(getId("Grease the wires."), "Daily: "));
    await crewmate!.submitEdit("Cy", { op: "relabel", node: getId("Coolers"), label: "Radiators" });
    await desk.submitEdit("Ben", { op: "delete", node: getId("Deck") });
    await desk.submitEdit("Ben", { op: "text", node: torque, offset: 11, delete: 1, insert: "5" });
    await desk.submitEdit("Ben", {
      op: "move",
      node: getId("Measure the plates."),
      parent: getId("Injectors"),
    });
    await desk.submitEdit("Ben", {
      op: "split",
      node: getId("Hull"),
      at: getId("Anodes"),
      label: "Protection",
    });
  });
  await waitForConvergence(laptop, desk, crewmate!);
  await laptop.kill();
  await laptop.start();
  await waitForConvergence(laptop, desk);

  const page = await openEditor(laptop, "Ada");
  const panel = await openPanel(page, "Changes");
  await expect(panel.getByRole("region", { name: "Your edits" })).toContainText(
    "1 conflict to review",
  );
  await expect(panel.locator(".change-list li")).toContainText([
    /section deleted.*Ben.*you edited this/,
    "section split from “1 Hull”",
    "paragraph edited",
    "paragraph moved from “1.1 Plating”",
    /section renamed.*Cy/,
  ]);
  await panel.getByRole("button", { name: "paragraph edited" }).click();
  await expect(page.locator(".page-new-words")).toHaveText(["55"]);
  await expect(page.locator(".page-change-label")).toHaveAttribute(
    "data-label",
    "moved from “1.1 Plating”",
  );

  await desk.submitEdit("Ben", { op: "relabel", node: getId("Anodes"), label: "Zinc" });
  await waitForConvergence(laptop, desk);
  await panel.getByRole("button", { name: "Mark as read" }).click();
  await expect(panel.locator(".change-list ins")).toHaveText(["Zinc"]);
  await expect(page.locator(".page-changed")).toHaveCount(0);
  await runKeel("changes", "--data", laptop.dataDirectory, "--reader", "Ada", "--mark-read");
  await page.reload();
  await expect(await openPanel(page, "Changes")).toContainText("You are up to date");
});

test("conflicts with one cause are one card, after those over numbers", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(OIL_MANUAL);
  const getId = await indexNodes(first);
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", { op: "delete", node: getId("Engine oil") });
    await first.submitEdit("Ada", { op: "relabel", node: getId("Winch"), label: "Winch 1" });
    await second.submitEdit("Cy", { op: "relabel", node: getId("Winch"), label: "Winch 2" });
    for (const text of ["Drain the oil.", "Add 5 l of oil.", "Clean the boiler."]) {
      await second.submitEdit("Ben", prependText(getId(text), "Now: "));
    }
  });
  const page = await openEditor(first, "Ada");
  const panel = await openPanel(page, "Conflicts");
  const cards = panel.getByRole("article");
  await expect(panel).toContainText("4 conflicts to review, with 2 causes.");
  await expect(cards).toHaveText([/affects a number/, /Deleted while others worked in it/]);
  for (const [label, option] of [
    ["Person", "Cy (1)"],
    ["Kind", "Renamed twice (1)"],
    ["Where", /Winch/],
  ] as const) {
    const field = panel.getByLabel(label);
    await field.selectOption({
      label: await field.getByRole("option", { name: option }).innerText(),
    });
    await expect(cards).toHaveText([/Renamed in different ways/]);
    await field.selectOption({ index: 0 });
    await expect(cards).toHaveCount(2);
  }
  await panel.getByRole("button", { name: "Restore the section" }).click();
  await expect(page.getByRole("button", { name: "Conflicts 1" })).toBeVisible();
  await expect.poll(() => listContent(second)).toContain("Now: Clean the boiler.");
});

test("deleting a large section says how large it is, and asks", async ({
  startPeers,
  openEditor,
}) => {
  const steps = Array.from({ length: 150 }, (_, index) => `Step ${index}`);
  const [peer] = await startPeers(
    { type: "book", label: "Manual", children: [createSection("Overhaul", ...steps)] },
    1,
  );
  const page = await openEditor(peer, "Ada");
  for (const [choice, rows] of [
    ["Cancel", ["Manual", "1 Overhaul"]],
    ["Delete", ["Manual"]],
  ] as const) {
    await getRow(page, "1 Overhaul").click();
    await page.keyboard.press("Delete");
    await expect(page.getByRole("dialog")).toContainText("It holds 150 items with 301 words.");
    await page.getByRole("dialog").getByRole("button", { name: choice }).click();
    await waitUntilSaved(page);
    await expectRows(page, [...rows]);
  }
});

test("the command line lists, previews and reverts a person's edits", async ({ startPeers }) => {
  const [peer] = await startPeers(OIL_MANUAL, 1);
  const runCommand = async (command: string, ...args: string[]): Promise<unknown> =>
    JSON.parse(await runKeel(command, "--data", peer.dataDirectory, ...args));
  const original = await listContent(peer);
  expect(
    await runCommand("replace", "--preview", "--whole-word", "--ignore-case", "OIL", "gas"),
  ).toMatchObject({ matchCount: 4 });
  await runCommand("replace", "--author", "Ben", "oil", "gas");
  expect(await runCommand("edits", "--since", "2020-01-01")).toMatchObject({
    items: [{ author: "Ben", nodeCount: 5 }],
  });
  expect(await runCommand("changes", "--reader", "Ada")).toMatchObject({ sectionCount: 2 });
  expect(await runCommand("undo", "--by", "Ben", "--preview")).toMatchObject({ nodeCount: 5 });
  expect(await runCommand("undo", "--by", "Ben")).toMatchObject({ skipped: [] });
  expect(await runCommand("conflicts", "--by", "Ben")).toMatchObject({ conflictCount: 0 });
  expect(await listContent(peer)).toEqual(original);
});
