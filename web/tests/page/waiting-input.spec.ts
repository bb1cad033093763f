/** Input that waits for a table command has the same result as at once, whatever the user does next. */
import type { Page } from "@playwright/test";
import { holdReplies } from "../support/delays";
import { expect, waitUntilSaved } from "../support/fixtures";
import { expectOpenSection, getRow, pressKeys } from "../support/shell";
import { test, type OpenSection } from "./open-section";
import {
  clickAction,
  createParagraph,
  createTable,
  describeExport,
  readTexts,
  sendClipboardEvent,
} from "./support";

const TABLE_EDITS = "**/tables/*/edits";

/** Adds a row below that of "40", and holds that command until the returned function is called. */
async function holdRowInsertion(section: OpenSection): Promise<() => Promise<string[]>> {
  const { page, peer } = section;
  await section.selectText("4|0");
  await page.route(TABLE_EDITS, (route) => route.abort());
  await clickAction(page, "Insert row below");
  return async () => {
    await page.unroute(TABLE_EDITS);
    await waitUntilSaved(page);
    const entries = (await peer.exportNodes()).filter(({ type }) => type === "entry");
    return entries.flatMap(({ text }) => text || []);
  };
}

const focusSearch = (page: Page) => page.locator("#search-field").focus();

for (const [keys, expected] of Object.entries({
  "6 8 Backspace 5": "65",
  "1 2 0 ArrowLeft 5 Home Delete End 0": "2500",
  "1 2 0 Shift+ArrowLeft Shift+ArrowLeft 5": "15",
  "a Space 6 8 Control+Backspace 5": "a 5",
})) {
  test(`${keys} gives ${expected} after the focus has left the text`, async ({ openSection }) => {
    const section = await openSection(createTable(["40", "30"]));
    const release = await holdRowInsertion(section);

    await pressKeys(section.page, "Enter", ...keys.split(" "));
    await focusSearch(section.page);

    expect(await release()).toEqual(["40", "30", expected]);
  });
}

test("another section opens after the waiting input has run", async ({ openSection }) => {
  const section = await openSection(createTable(["40", "30"]));
  const release = await holdRowInsertion(section);
  await pressKeys(section.page, "Enter", "6", "5");

  await getRow(section.page, "1.2 Valves").click();
  await expectOpenSection(section.page, "1.2 Valves");

  expect(await release()).toEqual(["40", "30", "65"]);
  await expect(section.page.locator(".ProseMirror h1")).toHaveText("Valves");
});

test("a cut behind a waiting Tab is refused", async ({ openSection }) => {
  const section = await openSection(createTable(["40", "30"]));
  const release = await holdRowInsertion(section);
  await pressKeys(section.page, "Shift+End", "Tab");

  await sendClipboardEvent(section.page, "cut", {});

  await expect(section.page.getByTestId("notices")).toContainText("Nothing was cut");
  expect(await release()).toEqual(["40", "30"]);
});

test("a waiting column deletion in a partly loaded table runs before later keys", async ({
  openSection,
}) => {
  const rows = Array.from({ length: 400 }, (_, index) => [`4${index}`, `b${index}`, `c${index}`]);
  const section = await openSection(createTable(...rows));
  const { page, peer } = section;
  await section.selectText("4|0");
  const { held, release } = await holdReplies(page, TABLE_EDITS, "edit");
  await clickAction(page, "Delete column");
  await held;

  await clickAction(page, "Delete column");
  await pressKeys(page, "Shift+Home", "7", "5");
  release();

  await waitUntilSaved(page);
  const entries = (await peer.exportNodes()).filter(({ type }) => type === "entry");
  expect(entries.slice(0, 3).map(({ text }) => text)).toEqual(["75", "c1", "c2"]);
});

const LONG_TEXT = `Open it. ${"Check each flange of the cooling line for rust. ".repeat(6)}Use 40 Nm.`;

for (const keys of [
  "Shift+End Delete",
  "End End A",
  "End Shift+Home Delete",
  "ArrowDown Home A",
  "Control+End ArrowUp A",
  "Control+End Shift+Home Backspace",
  "Control+End Control+Backspace A",
  "Control+End Control+ArrowLeft A",
  "Control+Delete A",
]) {
  test(`waiting ${keys} acts on a wrapped text without the focus as with it`, async ({
    openSection,
  }) => {
    const caret = LONG_TEXT.replace("it.", "it|.");
    const section = await openSection(createParagraph(LONG_TEXT));
    const { page, peer, id } = section;
    await section.selectText(caret);
    await pressKeys(page, ...keys.split(" "));
    await expect(page.locator("[data-text]")).not.toHaveText(LONG_TEXT);
    await waitUntilSaved(page);
    const expected = await describeExport(peer, id);
    while ((await readTexts(page))[0] !== LONG_TEXT) await section.undoStep();
    await section.selectText(caret);
    await pressKeys(page, "x");
    await waitUntilSaved(page);
    const { held, release } = await holdReplies(page, "**/edits", "edit");
    await pressKeys(page, "Control+z");
    await held;

    await pressKeys(page, ...keys.split(" "));
    await focusSearch(page);
    release();

    await section.expectExport(...expected);
  });
}
