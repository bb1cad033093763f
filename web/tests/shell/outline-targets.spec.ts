/** An outline command changes the row that the user named, or nothing. */
import type { Page } from "@playwright/test";
import type { NodeId, Operation } from "../../src/api/types";
import { holdReplies } from "../support/delays";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { expectRows, getRow, indexNodes, pressKeys, SMALL_MANUAL } from "../support/shell";

const getTitleField = (page: Page) => page.getByRole("textbox", { name: "Title", exact: true });

test("Delete on a row in a collapsed chapter is refused", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const before = await peer.exportNodes();
  const page = await openEditor(peer, "Ada", await peer.findNodeId("Plating"));
  await getRow(page, "1.2 Anodes").click();
  await getRow(page, "1 Hull").locator(".outline-toggle").click();
  await expectRows(page, ["Manual", "1 Hull", "2 Engine", "3 Deck"]);
  await pressKeys(page, "Delete");
  await expect(page.getByTestId("notices")).toContainText("“1.2 Anodes” was hidden");
  await expect(getRow(page, "1.2 Anodes")).toHaveAttribute("aria-selected", "true");
  expect(await peer.exportNodes()).toEqual(before);
});

const INTERFERENCES: Record<string, (getId: (label: string) => NodeId) => Operation> = {
  moves: (getId) => ({ op: "move", node: getId("Anodes"), parent: getId("Deck") }),
  "splits off": (getId) => ({ op: "split", node: getId("Hull"), at: getId("Anodes") }),
  deletes: (getId) => ({ op: "delete", node: getId("Anodes") }),
};

for (const [name, createOperation] of Object.entries(INTERFERENCES)) {
  test(`an open menu changes no other row after a colleague ${name} its own`, async ({
    startPeers,
    openEditor,
  }) => {
    const [peer] = await startPeers(SMALL_MANUAL, 1);
    const getId = await indexNodes(peer);
    for (const command of ["Delete", "Rename"]) {
      const page = await openEditor(peer, "Ada", getId("Plating"));
      await getRow(page, "1.2 Anodes").click({ button: "right" });
      const { edit } = await peer.submitEdit("Ben", createOperation(getId));
      const before = await peer.exportNodes();
      await expect(getRow(page, "1.2 Anodes")).toHaveCount(0);
      await page.getByRole("menuitem", { name: command }).click();
      await expect(page.getByTestId("notices")).toContainText("Nothing was changed");
      await expect(getTitleField(page)).toBeHidden();
      expect(await peer.exportNodes()).toEqual(before);
      await peer.submitEdit("Ben", { op: "undo", edit });
    }
  });
}

test("a held Delete key deletes one row", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await getRow(page, "1 Hull").click();
  for (let count = 0; count < 5; count++) await page.keyboard.down("Delete");
  await page.keyboard.up("Delete");
  await pressKeys(page, "End");
  await expect(getRow(page, "2 Deck")).toHaveAttribute("aria-selected", "true");
  await expectRows(page, ["Manual", "1 Engine", "2 Deck"]);
});

test("a rename continues while a colleague moves its section", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const getId = await indexNodes(peer);
  const page = await openEditor(peer, "Ada");
  await getRow(page, "3 Deck").click();
  await pressKeys(page, "F2");
  await page.keyboard.type("Weather");
  await peer.submitEdit("Ben", { op: "move", node: getId("Deck"), parent: getId("Hull") });
  await expect(getRow(page, "1.3 Deck")).toBeVisible();
  await page.keyboard.type(" deck\n");
  await expect(getRow(page, "1.3 Weather deck")).toBeVisible();
});

test("Move to asks before it uses a deleted destination", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await getRow(page, "3 Deck").click();
  await pressKeys(page, "Control+m");
  await page.getByRole("dialog").getByRole("combobox").fill("Engine");
  await expect(page.getByRole("option")).toContainText("Engine");
  await peer.submitEdit("Ben", { op: "delete", node: await peer.findNodeId("Engine") });
  await pressKeys(page, "Enter");
  const dialog = page.getByRole("dialog", { name: "Move into a deleted section?" });
  await dialog.getByRole("button", { name: "Cancel" }).click();
  await expectRows(page, ["Manual", "1 Hull", "2 Deck"]);
});

test("a title takes every key, however late the peer answers", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await getRow(page, "3 Deck").click();
  const reads = await holdReplies(page, "**/api/v1/nodes/*", "");
  const saves = await holdReplies(page, "**/api/v1/edits", "");
  await pressKeys(page, "F2");
  await page.keyboard.type("Ramp\n");
  await pressKeys(page, "Control+Enter");
  await page.keyboard.type("Main mast\n");
  reads.release();
  saves.release();
  await expectRows(page, ["Manual", "1 Hull", "2 Engine", "3 Ramp", "4 Main mast"]);
  await waitUntilSaved(page);
  await pressKeys(page, "Control+z", "Control+z", "Control+z");
  await expectRows(page, ["Manual", "1 Hull", "2 Engine", "3 Deck"]);
});

for (const [name, createOperation] of Object.entries({
  splits: (getId) => ({ op: "split", node: getId("Hull"), at: getId("Anodes") }),
  moves: (getId) => ({ op: "move", node: getId("Hull"), parent: "root", after: getId("Engine") }),
} satisfies typeof INTERFERENCES)) {
  test(`Move down in an open menu is refused after a colleague ${name} its row`, async ({
    startPeers,
    openEditor,
  }) => {
    const [peer] = await startPeers(SMALL_MANUAL, 1);
    const getId = await indexNodes(peer);
    const page = await openEditor(peer, "Ada");
    await getRow(page, "1 Hull").click({ button: "right" });
    await peer.submitEdit("Ben", createOperation(getId));
    const before = await peer.exportNodes();
    await expect(getRow(page, "2 Engine")).toHaveCount(0);

    await page.getByRole("menuitem", { name: "Move down" }).click();

    await expect(page.getByTestId("notices")).toContainText("which section is below");
    expect(await peer.exportNodes()).toEqual(before);
  });
}
