/** The review panels show no empty page, false deed or repeated notice. */
import type { Conflict, ItemPage, Operation } from "../../src/api/types";
import { expect, test } from "../support/fixtures";
import {
  createSection,
  editConcurrently,
  indexNodes,
  openPanel,
  SMALL_MANUAL,
} from "../support/shell";

test("resolving the last conflict of page 2 shows page 1", async ({ startPeers, openEditor }) => {
  const labels = Array.from({ length: 26 }, (_, index) => `Pump ${index}`);
  const [peer] = await startPeers(
    createSection("Manual", ...labels.map((label) => createSection(label))),
    1,
  );
  const getId = await indexNodes(peer);
  for (const suffix of ["a", "b"]) {
    await peer.submitEdit(
      "Ben",
      ...labels.map((previous): Operation => ({
        op: "relabel",
        node: getId(previous),
        label: previous + suffix,
        previous,
      })),
    );
  }
  const panel = await openPanel(await openEditor(peer, "Ada"), "Conflicts");
  await panel.getByRole("button", { name: "Next" }).click();
  await expect(panel.getByRole("article")).toHaveCount(1);

  await panel.getByRole("button", { name: "Keep this" }).click();

  await expect(panel.getByRole("article")).toHaveCount(25);
});

test("a filter from and until one minute lists that minute's edits", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  await peer.submitEdit("Ben", {
    op: "relabel",
    node: await peer.findNodeId("Deck"),
    label: "Ramp",
  });
  const { items } = await peer.api.requestJson<ItemPage<{ timeMillis: number }>>("GET", "/edits");
  const page = await openEditor(peer, "Ada");
  const minute = await page.evaluate(
    (millis) => new Date(millis).toLocaleString("sv").slice(0, 16).replace(" ", "T"),
    items[0]!.timeMillis,
  );
  const panel = await openPanel(page, "Edits");
  await panel.getByLabel("Person").fill("Nobody");
  await expect(panel).toContainText("No edits");

  for (const label of ["From", "Until"]) await panel.getByLabel(label).fill(minute);
  await panel.getByLabel("Person").fill("Ben");

  await expect(panel.getByRole("article")).toContainText("Ramp");
});

test("a card names who restored a section and who left it deleted", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  const node = getId("Deck");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ann", {
      op: "text",
      node: getId("Grease the wires."),
      offset: 0,
      insert: "Now ",
    });
    await second.submitEdit("Ben", { op: "delete", node });
  });
  const { items } = await first.api.requestJson<ItemPage<Conflict>>("GET", "/conflicts");
  const dismissal = { op: "dismiss", conflict: items[0]!.id } as const;
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ann", dismissal, { op: "restore", node });
    await second.submitEdit("Ben", dismissal);
  });

  const panel = await openPanel(await openEditor(first, "Ann"), "Conflicts 1");

  await expect(panel.getByRole("listitem")).toContainText([
    "Ann restored it",
    "Ben left it deleted",
  ]);
});

test("the notice of others' offline changes does not return with another panel", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const node = await first.findNodeId("Deck");
  const page = await openEditor(first, "Ada");
  await editConcurrently(first, second, () =>
    second.submitEdit("Ben", { op: "relabel", node, label: "Ramp" }),
  );
  const notices = page.getByTestId("notices");
  await expect(notices).toContainText("Others changed the manual");
  await expect(notices).not.toContainText("Others changed the manual");

  await expect(await openPanel(page, "Conflicts")).toContainText("No conflicts");

  expect(await notices.innerText()).toBe("");
});
