/** Randomized editing. KEEL_SEEDS=FIRST-LAST runs other seeds than the usual two. */
import { writeFile } from "node:fs/promises";
import type { Page } from "@playwright/test";
import type { ApiError } from "../../src/api/client";
import type { NodeId, Operation } from "../../src/api/types";
import { expect, test, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { listSeeds } from "../support/random";
import { describePage, expectPageToEqualExport } from "./page-content";
import { observePage, recordEdits } from "./page-observer";
import { MIXED_MANUAL, RandomUser } from "./random-user";

/** Moves, deletes, restores or splits a block of `section`, as a user of the outline does. */
async function restructureSection(peer: TestPeer, section: NodeId, user: RandomUser) {
  const nodes = await peer.exportNodes("all");
  const sections = new Set([section]);
  for (const { id, type, parent } of nodes) {
    if (type === "section" && sections.has(parent!)) sections.add(id);
  }
  const { id: node, parent } = user.drawItem(nodes.filter(({ parent }) => sections.has(parent!)));
  const move = { op: "move", node, parent: user.drawItem([...sections]) } as const;
  const operation = user.drawItem<Operation>([
    move,
    { ...move, after: null },
    { op: "delete", node },
    { op: "restore", node },
    parent === section ? move : { op: "split", node: parent!, at: node, label: "Split" },
  ]);
  // A cycle, a deleted target or a split at a deleted child is refused.
  await peer.submitEdit("Dee", operation).catch((error: unknown) => {
    expect([400, 409]).toContain((error as ApiError).status);
  });
}

/** Checks and selects in one task, because until then the page may follow the caret elsewhere. */
async function selectTitle(page: Page, section: NodeId): Promise<void> {
  await page.waitForFunction((node) => {
    const title = document.querySelector(`h1[data-label="${node}"]`);
    if (!title || location.hash !== `#node=${node}`) {
      location.hash = `#node=${node}`;
      return false;
    }
    title.closest<HTMLElement>(".ProseMirror")!.focus();
    getSelection()!.selectAllChildren(title);
    document.dispatchEvent(new Event("selectionchange"));
    return title.contains(getSelection()!.focusNode);
  }, section);
}

for (const seed of listSeeds("1-2")) {
  test(`one user: saving changes nothing on the page, and undo reverts all, seed ${seed}`, async ({
    startPeers,
    openEditor,
  }) => {
    const [peer] = await startPeers(MIXED_MANUAL, 1);
    const section = await peer.findNodeId("Pumps");
    const page = await openEditor(peer, "Ann", section);
    await expectPageToEqualExport(page, peer, section);
    const observations = await observePage(page);
    const initial = await describePage(page);
    const abilities = { canUndo: false, canRunTableCommands: false };
    const user = new RandomUser(page, seed, 0, abilities);
    let released = Promise.resolve();
    await page.route("**/edits", (route) => released.then(() => route.continue()));
    await user.selectField();
    for (let round = 0; round < 12; round++) {
      let releaseEdits = () => {};
      released = new Promise((resolve) => (releaseEdits = resolve));
      for (let step = 0; step < 8; step++) await user.runAction();
      const predicted = await describePage(page);
      releaseEdits();
      await waitUntilSaved(page);
      expect(await describePage(page), user.actions.slice(-12).join(" ")).toEqual(predicted);
    }
    abilities.canRunTableCommands = abilities.canUndo = true;
    for (let step = 0; step < 70; step++) await user.runAction();
    const revertAll = async (name: string) => {
      const button = page.getByRole("button", { name, exact: true });
      await waitUntilSaved(page);
      while (await button.isEnabled()) await button.dispatchEvent("click");
      await waitUntilSaved(page);
      await page.locator(".ProseMirror h1").click();
      await expectPageToEqualExport(page, peer, section);
      return describePage(page);
    };
    const final = await revertAll("Redo");
    expect(await revertAll("Undo"), user.actions.join(" ")).toEqual(initial);
    expect(await revertAll("Redo"), user.actions.join(" ")).toEqual(final);
    expect((await observations.jsonValue()).notices.join()).not.toContain("could not be saved");
  });

  test(`three users: no text is lost, and each page equals its export, seed ${seed}`, async ({
    startPeers,
    openEditor,
  }) => {
    const peers = await startPeers(MIXED_MANUAL, 3);
    const section = await peers[0].findNodeId("Pumps");
    const pages = await Promise.all(
      peers.map((peer, index) => openEditor(peer, `User ${index}`, section)),
    );
    for (const page of pages) await expect(page.locator(".ProseMirror h1")).toHaveText("Pumps");
    const edits = recordEdits(pages);
    const handles = await Promise.all(pages.map(observePage));
    const users = pages.map((page, index) => {
      return new RandomUser(page, seed, index, { canUndo: index === 0, canRunTableCommands: true });
    });
    await Promise.all(
      users.map(async (user, index) => {
        const peer = peers[index]!;
        await user.selectField();
        for (let step = 0; step < 120; step++) {
          if (index === 0 && step % 15 === 14) await restructureSection(peer, section, user);
          if (index === 1 && step % 20 === 10) await peer.api.setOnline(step % 40 === 30);
          if (index === 2 && step === 40) await peer.kill();
          if (index === 2 && step === 60) await peer.start();
          await user.runAction();
        }
        await waitUntilSaved(user.page);
      }),
    );
    await waitForConvergence(...peers);
    const observed = await Promise.all(handles.map((handle) => handle.jsonValue()));
    const nodes = await peers[0].exportNodes("all");
    const record = {
      actions: users.map(({ actions }) => actions.join(" ")),
      edits,
      observed,
      nodes,
    };
    await writeFile(test.info().outputPath("record.json"), JSON.stringify(record, null, 1));
    for (const [index, page] of pages.entries()) {
      // A deleted paragraph stays on the page only while it holds the caret.
      await selectTitle(page, section);
      await expectPageToEqualExport(page, peers[index]!, section);
    }

    expect(observed.flatMap(({ notices }) => notices).join()).not.toContain("could not be saved");
    // Text that a merge does not show must be a listed side of a conflict.
    const everything = nodes
      .flatMap(({ text, conflicts = [] }) => [text, ...conflicts.flatMap(({ values }) => values)])
      .join("");
    const removed = new Set(observed.flatMap(({ removed, inTitles }) => [...removed, ...inTitles]));
    // The first user's undo removes its own text. A title is one value, which others overwrite.
    for (const { typedCharacters, refusedCharacters, actions } of users.slice(1)) {
      for (const character of refusedCharacters) removed.add(character);
      const lost = typedCharacters.find((text) => !removed.has(text) && !everything.includes(text));
      const index = actions.findIndex((action) => action.includes(lost!));
      expect(lost, actions.slice(Math.max(0, index - 8), index + 6).join(" ")).toBeUndefined();
    }
    const visible = (await peers[0].exportNodes()).map(({ text }) => text).join("");
    const typed = users.flatMap((user) => user.typedCharacters);
    expect(typed.filter((character) => visible.split(character).length > 2)).toEqual([]);
  });
}
