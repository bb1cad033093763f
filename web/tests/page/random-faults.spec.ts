/** Randomized editing while the peer fails. KEEL_SEEDS=FIRST-LAST runs other seeds than the usual two. */
import type { Page } from "@playwright/test";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { listSeeds, Random } from "../support/random";
import { createSection, pressKeys } from "../support/shell";
import { describePage, expectPageToEqualExport, readFields } from "./page-content";
import { observePage } from "./page-observer";
import { MIXED_MANUAL, RandomUser } from "./random-user";
import { describeExport, selectRange, sendClipboardEvent } from "./support";

/** Each starts a fault, and returns the function that ends it. */
const FAULTS: ((peer: TestPeer) => Promise<() => unknown> | (() => unknown))[] = [
  (peer) => {
    process.kill(peer.endpoint.pid, "SIGSTOP");
    return () => process.kill(peer.endpoint.pid, "SIGCONT");
  },
  (peer) => peer.kill().then(() => () => peer.start()),
  (peer) => {
    process.kill(peer.endpoint.pid, "SIGSTOP");
    return () => peer.kill().then(() => peer.start());
  },
];

/** Replaces a random part of one text by a key or by pasted lines. */
async function replaceRandomRange(user: RandomUser): Promise<void> {
  const { page } = user;
  const fields = (await readFields(page)).filter(
    ({ isLabel, text }) => !isLabel && text.length > 3,
  );
  if (fields.length === 0) return;
  const { node, text } = user.drawItem(fields);
  const characters = Array.from(text.replace(/[*/]/g, ""));
  const [from, to] = [0, 1].map(() => {
    const offset = characters.slice(0, user.drawIndex(characters.length + 1)).join("").length;
    return { node, field: "text", offset } as const;
  });
  const input = user.drawItem(["Enter", "Enter", "7", "Delete", "paste"]);
  user.actions.push(`replace(${text},${from!.offset},${to!.offset},${input})`);
  await selectRange(page, from!, to!);
  if (input === "paste") await sendClipboardEvent(page, "paste", { "text/plain": "8 9\n10 11" });
  else await pressKeys(page, input);
}

/** Renames or swaps one of the chapter's two sections, and records the title that the field showed. */
async function runOutlineCommand(user: RandomUser, titles: Map<string, string>): Promise<void> {
  const { page } = user;
  const row = page.locator("[role=treeitem][aria-selected=true]");
  const key = user.drawItem(["F2", "F2", "Alt+Shift+ArrowDown", "Alt+Shift+ArrowUp"]);
  user.actions.push(`outline(${key})`);
  await page.getByRole("tree").focus();
  await pressKeys(page, key);
  if (key !== "F2") return;
  await pressKeys(page, "End", "x");
  titles.set((await row.getAttribute("data-node"))!, await getTitleField(page).inputValue());
  await pressKeys(page, "Enter");
}

const getTitleField = (page: Page) => page.getByRole("textbox", { name: "Title", exact: true });

/** Adds a section or subsection at the selected row, and appends its title to `titles`. */
async function insertSection(user: RandomUser, titles: string[]): Promise<void> {
  const { page } = user;
  const key = user.drawItem(["Control+Enter", "Control+Shift+Enter"]);
  user.actions.push(`outline(${key})`);
  titles.push(`Added ${titles.length}`);
  await page.getByRole("tree").focus();
  await pressKeys(page, key);
  await page.keyboard.type(`${titles.at(-1)}\n`);
}

const CASES = [
  ...listSeeds("1-2").map((seed) => ({ seed, addsSections: false })),
  ...listSeeds("3").map((seed) => ({ seed, addsSections: true })),
];

for (const { seed, addsSections } of CASES) {
  test(`a failing peer saves exactly what the page showed${addsSections ? ", and each new section" : ""}, seed ${seed}`, async ({
    startPeers,
    openEditor,
  }) => {
    const [peer] = await startPeers(MIXED_MANUAL, 1);
    const section = await peer.findNodeId("Pumps");
    const page = await openEditor(peer, "Ann", section);
    await expectPageToEqualExport(page, peer, section);
    await expect(page.locator(`#outline-${section}`)).toHaveAttribute("aria-selected", "true");
    await page.getByRole("tree").press("ArrowDown");
    const observations = await observePage(page);
    const user = new RandomUser(page, seed, 0, { canUndo: false, canRunTableCommands: false });
    const titles = new Map<string, string>();
    const addedTitles: string[] = [];
    await user.selectField();
    for (let round = 0; round < 6; round++) {
      const endFault = await FAULTS[round % FAULTS.length]!(peer);
      for (let step = 0; step < 16; step++) {
        const choice = user.drawIndex(8);
        if (choice === 0 && addsSections) await insertSection(user, addedTitles);
        else if (choice === 0) await runOutlineCommand(user, titles);
        else await (choice < 3 ? replaceRandomRange(user) : user.runAction());
      }
      const shown = await describePage(page);
      await endFault();
      await waitUntilSaved(page);
      // Nothing may still be on its way once the page says that it is saved.
      await peer.kill();
      await page.route("**/edits", (route) => route.abort());
      await peer.start();
      expect(await describePage(page), user.actions.slice(-16).join(" ")).toEqual(shown);
      await expectPageToEqualExport(page, peer, section);
      for (const [node, title] of titles) expect((await peer.api.getNode(node)).label).toBe(title);
      const labels = (await peer.exportNodes()).map(({ label }) => label);
      expect(labels.filter((label) => /^(Added|New section)/.test(label)).sort()).toEqual(
        addedTitles.toSorted(),
      );
      await page.unrouteAll({ behavior: "wait" });
    }
    expect(await peer.api.requestJson("GET", "/conflicts")).toMatchObject({ items: [] });
    expect((await observations.jsonValue()).notices.join()).not.toContain("could not be saved");
  });
}

/** Applies `key` to the row `index` of `rows`, which are lines of `describeExport`. */
function applyOutlineKey(rows: string[], index: number, key: string): void {
  const depth = getDepth(rows[index]!);
  const end = rows.findIndex((row, other) => other > index && getDepth(row) <= depth);
  const subtree = rows.splice(index, (end < 0 ? rows.length : end) - index);
  if (key !== "Delete") rows.splice(index, 0, ...subtree.map((row) => ` ${row}`));
}

const getDepth = (row: string) => row.search(/\S/);

/** Confirms a deletion that asks, and returns the rows below the root as `describeExport` does. */
function confirmAndReadOutline(page: Page): Promise<string[]> {
  return page
    .getByRole("dialog")
    .getByRole("button", { name: "Delete" })
    .evaluateAll((buttons: HTMLElement[]) => {
      buttons[0]?.click();
      return Array.from(document.querySelectorAll("[role=treeitem]"))
        .slice(1)
        .map((row) => {
          const title = row.querySelector(".outline-title")!.textContent;
          return `${" ".repeat(Number(row.ariaLevel) - 2)}section:${title}`;
        });
    });
}

for (const seed of listSeeds("4")) {
  test(`a failing peer saves each deletion and indent of the outline once, seed ${seed}`, async ({
    startPeers,
    openEditor,
  }) => {
    const children = Array.from("ABCDEFGHIJKL", (label) => createSection(label));
    const [peer] = await startPeers({ type: "book", label: "Manual", children }, 1);
    const root = await peer.findNodeId("Manual");
    const page = await openEditor(peer, "Ann");
    await expect(page.locator(".ProseMirror h1")).toBeVisible();
    const random = new Random(seed);
    const rows = await describeExport(peer, root);
    for (let round = 0; round < 6; round++) {
      const key = round % 2 === 0 ? "Alt+Shift+ArrowRight" : "Delete";
      // Only a row with a previous sibling can be indented.
      const row = random.drawItem(
        rows.filter((row, index) => index > 0 && getDepth(rows[index - 1]!) >= getDepth(row)),
      );
      const title = row.at(-1)!;
      await page.locator(`#outline-${await peer.findNodeId(title)}`).click();
      await expect(page.locator(".ProseMirror h1")).toHaveText(title);
      const endFault = await FAULTS[round % FAULTS.length]!(peer);
      await page.getByRole("tree").press(key);
      await expect(page.getByTestId("save-state")).not.toHaveAttribute("data-state", "saved");
      await endFault();
      applyOutlineKey(rows, rows.indexOf(row), key);
      await expect.poll(() => confirmAndReadOutline(page), `${key} on ${title}`).toEqual(rows);
      await waitUntilSaved(page);
      await peer.kill();
      await page.route("**/edits", (route) => route.abort());
      await peer.start();
      expect(await describeExport(peer, root), `${key} on ${title}`).toEqual(rows);
      await page.unrouteAll({ behavior: "wait" });
    }
    expect(await peer.api.requestJson("GET", "/conflicts")).toMatchObject({ items: [] });
  });
}
