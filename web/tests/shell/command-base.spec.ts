/** A command acts on the state at which its user began it. */
import type { Page } from "@playwright/test";
import type { NodeId, Operation } from "../../src/api/types";
import { expect, test as base, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import {
  expectRows,
  getRow,
  indexNodes,
  openPanel,
  pressKeys,
  SMALL_MANUAL,
} from "../support/shell";

interface OpenManual {
  page: Page;
  peer: TestPeer;
  getId: (label: string) => NodeId;
  /** Saves a colleague's `operation`, and waits until the outline has been read after it. */
  editRemotely: (operation: Operation) => Promise<void>;
}

const test = base.extend<{ manual: OpenManual }>({
  manual: async ({ startPeers, openEditor }, use) => {
    const [peer, colleague] = await startPeers(SMALL_MANUAL);
    const getId = await indexNodes(peer);
    const page = await openEditor(peer, "Ada", getId("Injectors"));
    await expect(getRow(page, "2.2 Coolers")).toBeVisible();
    let editCount = 0;
    const editRemotely = async (operation: Operation) => {
      const label = `Manual ${++editCount}`;
      await colleague.submitEdit("Ben", operation, { op: "relabel", node: getId("Manual"), label });
      await expect(page.locator(`.outline-row[aria-label="${label}"]`)).toBeAttached();
    };
    await use({ page, peer, getId, editRemotely });
  },
});

async function expectConflicts({ page, peer }: OpenManual, expected: string[]): Promise<void> {
  await waitUntilSaved(page);
  const listKinds = async () => {
    const reply = await peer.api.requestJson<{ items: { kind: string }[] }>("GET", "/conflicts");
    return reply.items.map(({ kind }) => kind);
  };
  await expect.poll(listKinds).toEqual(expected);
}

async function expectParent({ peer, getId }: OpenManual, label: string, expected: string) {
  await expect
    .poll(async () => (await peer.api.getNode(getId(label))).parent)
    .toBe(getId(expected));
}

async function pickHull(page: Page): Promise<void> {
  await page.getByRole("dialog").getByRole("combobox").fill("Hull");
  await page.getByRole("option").first().click();
}

async function dragCoolers(page: Page, target: string): Promise<void> {
  await getRow(page, "2.2 Coolers").hover();
  await page.mouse.down();
  await hoverRow(page, target);
}

async function hoverRow(page: Page, name: string): Promise<void> {
  for (const x of [90, 92]) await getRow(page, name).hover({ position: { x, y: 14 } });
}

test("Delete in a menu keeps what was moved in while it was open", async ({ manual }) => {
  const { page, peer, getId, editRemotely } = manual;
  await getRow(page, "2.2 Coolers").click({ button: "right" });
  await editRemotely({ op: "move", node: getId("Anodes"), parent: getId("Coolers") });
  await page.getByRole("menuitem", { name: "Delete" }).click();
  await expectConflicts(manual, ["moved_while_deleted"]);
  expect((await peer.api.getNode(getId("Anodes"))).state).toBe("live");
});

test("a Delete key that waits for the peer keeps what is moved in meanwhile", async ({
  manual,
}) => {
  const { page, peer, getId, editRemotely } = manual;
  await getRow(page, "2.2 Coolers").click();
  await page.route("**/size", (route) => route.abort());
  await Promise.all([page.waitForRequest("**/size"), pressKeys(page, "Delete")]);
  await editRemotely({ op: "move", node: getId("Anodes"), parent: getId("Coolers") });
  await page.unroute("**/size");
  await expectConflicts(manual, ["moved_while_deleted"]);
  expect((await peer.api.getNode(getId("Anodes"))).state).toBe("live");
});

for (const command of ["Split the parent here", "Move up", "Indent", "Outdent", "New section"]) {
  test(`${command} in a menu changes no chapter that the row entered meanwhile`, async ({
    manual,
  }) => {
    const { page, peer, getId, editRemotely } = manual;
    await getRow(page, "1 Hull").locator(".outline-toggle").click();
    await expect(getRow(page, "1.2 Anodes")).toBeVisible();
    await getRow(page, "2.2 Coolers").click({ button: "right" });
    await editRemotely({ op: "move", node: getId("Coolers"), parent: getId("Hull") });
    const expected = await peer.exportNodes();
    await page.getByRole("menuitem", { name: command, exact: true }).click();
    await expect(page.getByTestId("notices")).toContainText("Nothing was changed");
    expect(await peer.exportNodes()).toEqual(expected);
  });
}

test("Indent in a menu enters no section that became the predecessor meanwhile", async ({
  manual,
}) => {
  const { page, peer, getId, editRemotely } = manual;
  const { parent } = await peer.api.getNode(getId("Coolers"));
  await getRow(page, "2.2 Coolers").click({ button: "right" });
  await editRemotely({
    op: "move",
    node: getId("Anodes"),
    parent: parent!,
    after: getId("Injectors"),
  });
  const expected = await peer.exportNodes();
  await page.getByRole("menuitem", { name: "Indent", exact: true }).click();
  await expect(page.getByTestId("notices")).toContainText("Nothing was changed");
  expect(await peer.exportNodes()).toEqual(expected);
});

/** Each begins to move "Coolers", and returns the function that chooses "Hull". */
const MOVES: Record<string, (manual: OpenManual) => Promise<() => Promise<void>>> = {
  "Move to": async ({ page }) => {
    await getRow(page, "2.2 Coolers").click();
    await pressKeys(page, "Control+m");
    await expect(page.getByRole("dialog")).toBeVisible();
    return () => pickHull(page);
  },
  "Restore into": async ({ page, getId, editRemotely }) => {
    await editRemotely({ op: "delete", node: getId("Coolers") });
    const panel = await openPanel(page, "Memory area");
    await panel.getByRole("button", { name: "Restore into…" }).click();
    return () => pickHull(page);
  },
  "a drag": async ({ page }) => {
    await dragCoolers(page, "2.1 Injectors");
    return async () => {
      await hoverRow(page, "1 Hull");
      await page.mouse.up();
    };
  },
};

for (const [name, beginMove] of Object.entries(MOVES)) {
  test(`${name} conflicts with a move that arrives during it`, async ({ manual }) => {
    const { getId, editRemotely } = manual;
    const chooseHull = await beginMove(manual);
    await editRemotely({ op: "move", node: getId("Coolers"), parent: getId("Deck") });
    await chooseHull();
    await expectConflicts(manual, ["concurrent_move"]);
  });

  test(`${name} ends in the shown part of a destination that is split during it`, async ({
    manual,
  }) => {
    const { getId, editRemotely } = manual;
    const chooseHull = await beginMove(manual);
    await editRemotely({ op: "split", node: getId("Hull"), at: getId("Anodes"), label: "Zinc" });
    await chooseHull();
    await expectParent(manual, "Coolers", "Hull");
    await expectConflicts(manual, []);
  });
}

test("a drop ignores a row that shifts under the pointer", async ({ manual }) => {
  const { page, getId, editRemotely } = manual;
  await dragCoolers(page, "1 Hull");
  const { x, y } = (await getRow(page, "1 Hull").boundingBox())!;
  await editRemotely({ op: "move", node: getId("Deck"), parent: getId("Manual"), after: null });
  await page.mouse.move(x + 95, y + 15);
  await page.mouse.up();
  await expectParent(manual, "Coolers", "Hull");
});

test("a drag can choose the row that replaced its source on the screen", async ({ manual }) => {
  const { page, getId, editRemotely } = manual;
  await dragCoolers(page, "2.2 Coolers");
  await editRemotely({ op: "move", node: getId("Coolers"), parent: getId("Hull") });
  await hoverRow(page, "3 Deck");
  await page.mouse.up();
  await expectConflicts(manual, ["concurrent_move"]);
});

test("a new section follows a row that was moved outside the open page", async ({ manual }) => {
  const { page, getId, editRemotely } = manual;
  await editRemotely({ op: "move", node: getId("Deck"), parent: getId("Manual"), after: null });
  await getRow(page, "1 Deck").click({ button: "right" });
  await page.getByRole("menuitem", { name: "New section" }).click();
  await expect(getRow(page, "2 New section")).toBeVisible();
});

test("a deletion has no conflict with text that was typed before it", async ({ manual }) => {
  const { page, peer, getId } = manual;
  const node = getId("Torque to 50 Nm.");
  await peer.submitEdit("Ben", { op: "text", node, offset: 0, insert: "Dry. " });
  await page.getByText("Dry. Torque").click();
  await page.keyboard.type("\nLock");
  await getRow(page, "2.1 Injectors").click();
  await pressKeys(page, "Delete");
  await expect(getRow(page, "2.1 Coolers")).toBeVisible();
  await expectConflicts(manual, []);
});

test("the page and the outline share one undo history", async ({ manual }) => {
  const { page } = manual;
  await page.locator("[data-text]").click();
  await page.keyboard.type("!");
  await dragCoolers(page, "1 Hull");
  await page.mouse.up();
  await expect(getRow(page, "1.3 Coolers")).toHaveAttribute("aria-selected", "true");
  await page.getByRole("button", { name: "Undo", exact: true }).click();
  await expectParent(manual, "Coolers", "Engine");
  await expect(page.locator("[data-text]")).toContainText("!");
  await page.getByRole("tree").press("Control+Shift+z");
  await expectParent(manual, "Coolers", "Hull");
  await waitUntilSaved(page);
  await page.reload();
  await page.getByRole("tree").press("Control+z");
  await expect(page.getByTestId("notices")).toContainText("nothing to undo");
});

test("the outline shows the changes that wait for a stopped peer", async ({ manual }) => {
  const { page, peer } = manual;
  await getRow(page, "1 Hull").click();
  await expect(page.locator(".ProseMirror h1")).toHaveText("Hull");
  await peer.kill();
  await pressKeys(page, "F2");
  await page.keyboard.type("Shell\n");
  await expect(getRow(page, "1 Shell")).toBeVisible();
  await expect(page.getByTestId("save-state")).not.toHaveAttribute("data-state", /^sav(ed|ing)$/);
  await pressKeys(page, "Control+Enter");
  await page.keyboard.type("Mast\n");
  await expect(page.getByRole("treeitem").nth(2)).toHaveAccessibleName("Mast (unsaved)");
  await peer.start();
  await expectRows(page, [
    "Manual",
    "1 Shell",
    "2 Mast",
    "3 Engine",
    "3.1 Injectors",
    "3.2 Coolers",
    "4 Deck",
  ]);
});

/** Clicks the History button `name`, and delays its request until `operation` has arrived. */
async function revertBeforeEdit(manual: OpenManual, name: string, operation: Operation) {
  const { page, editRemotely } = manual;
  const panel = await openPanel(page, "History");
  await page.route("**/revert", async (route) => {
    await editRemotely(operation);
    await route.continue();
  });
  const response = page.waitForResponse("**/revert");
  await panel.getByRole("button", { name }).last().click();
  return (await response).status();
}

test("a version from History overwrites no later change", async ({ manual }) => {
  const node = manual.getId("Injectors");
  await manual.editRemotely({ op: "relabel", node, label: "Nozzles" });
  const change: Operation = { op: "relabel", node, label: "Valves" };
  expect(await revertBeforeEdit(manual, "Restore this version", change)).toBe(409);
  expect((await manual.peer.api.getNode(node)).label).toBe("Valves");
});

test("a move from History conflicts with a later move", async ({ manual }) => {
  const node = manual.getId("Injectors");
  await manual.editRemotely({ op: "move", node, parent: manual.getId("Hull") });
  const move: Operation = { op: "move", node, parent: manual.getId("Coolers") };
  await revertBeforeEdit(manual, "Move it back here", move);
  await expectConflicts(manual, ["concurrent_move"]);
});

/** Clicks the button `name` of a preview after `label` has arrived, and expects a refusal. */
async function submitStalePreview(manual: OpenManual, name: string, label: string) {
  const { page, peer, getId, editRemotely } = manual;
  const node = getId("Injectors");
  const button = page.getByRole("button", { name });
  await expect(button).toBeEnabled();
  await editRemotely({ op: "relabel", node, label });
  const nextPreview = page.waitForResponse("**/preview");
  await button.click();
  await expect(page.getByTestId("notices")).toContainText("Nothing was changed");
  expect((await peer.api.getNode(node)).label).toBe(label);
  await nextPreview;
}

test("a replacement changes no text that its preview did not show", async ({ manual }) => {
  const node = manual.getId("Injectors");
  await manual.editRemotely({ op: "relabel", node, label: "Torque 50 Nm" });
  const panel = await openPanel(manual.page, "Replace");
  await panel.getByLabel("Replace with").fill("55");
  await panel.getByLabel("Find").fill("50");
  await submitStalePreview(manual, "Replace all", "Pressure 50 bar");

  await expect(panel).toContainText("Pressure");
  await manual.editRemotely({ op: "relabel", node: manual.getId("Coolers"), label: "Fans" });
  await panel.getByRole("button", { name: "Replace all" }).click();
  await expect
    .poll(async () => (await manual.peer.api.getNode(node)).label)
    .toBe("Pressure 55 bar");
});

test("a revert changes no item that was edited after its preview", async ({ manual }) => {
  await manual.editRemotely({
    op: "move",
    node: manual.getId("Injectors"),
    parent: manual.getId("Hull"),
  });
  const panel = await openPanel(manual.page, "Edits");
  await panel.getByRole("button", { name: "Revert…" }).first().click();
  await submitStalePreview(manual, "Revert 1 edit", "Hull injectors");
  expect((await manual.peer.api.getNode(manual.getId("Injectors"))).parent).toBe(
    manual.getId("Hull"),
  );
});
