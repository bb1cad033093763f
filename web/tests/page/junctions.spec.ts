/** Input at a selection that a colleague's join or keys have made touch other text. */
import type { Page } from "@playwright/test";
import { expect, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import { expectTexts, pasteData } from "./support";
import { test } from "./two-typists";

async function composeText(page: Page, text: string): Promise<void> {
  const session = await page.context().newCDPSession(page);
  await session.send("Input.imeSetComposition", {
    text,
    selectionStart: text.length,
    selectionEnd: text.length,
  });
  await session.send("Input.insertText", { text });
}

const INPUTS = {
  Backspace: (page: Page) => page.keyboard.press("Backspace"),
  Delete: (page: Page) => page.keyboard.press("Delete"),
  typing: (page: Page) => page.keyboard.type("340"),
  "a paste": (page: Page) => pasteData(page, "text/plain", "340"),
  "a composition": (page: Page) => composeText(page, "340"),
};

for (const [input, from, to, expected] of [
  ["Backspace", "|7 bolts", "|7 bolts", "Set to 127 bolts"],
  ["Delete", "Set to 12|", "Set to 12|", "Set to 127 bolts"],
  ["typing", "|7 bolts", "|7 bolts", "Set to 12 3407 bolts"],
  ["typing", "Set to 12|", "Set to 12|", "Set to 12340 7 bolts"],
  ["typing", "|7 bolts", "7| bolts", "Set to 12 340 bolts"],
  ["typing", "Set to |12", "Set to 12|", "Set to 340 7 bolts"],
  ["a paste", "|7 bolts", "7| bolts", "Set to 12 340 bolts"],
  ["a composition", "|7 bolts", "7| bolts", "Set to 12 340 bolts"],
] as const) {
  test(`${input} from "${from}" to "${to}" does not cross a colleague's join`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Set to 12", "7 bolts");
    await ann.selectText(from, to);
    await bo.selectText("Set to 12|");
    await bo.page.keyboard.press("Delete");
    await expectTexts(ann.page, ["Set to 127 bolts"]);

    await INPUTS[input](ann.page);

    await expectTexts(bo.page, [expected]);
    expect(await ann.readSectionText()).toBe(expected);
  });
}

test("a second Backspace at a colleague's join deletes", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Set to 12;", " bar");
  await ann.selectText("| bar");
  await bo.selectText("Set to 12;|");
  await bo.page.keyboard.press("Delete");
  await expectTexts(ann.page, ["Set to 12; bar"]);

  await ann.page.keyboard.press("Backspace");
  await ann.page.keyboard.press("Backspace");

  await ann.expectExport("para:Set to 12 bar");
});

test("the undo of a Backspace at a colleague's join keeps earlier typing", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Set to ", " bar");
  await ann.selectText("| bar");
  await ann.typeText("125");
  await ann.selectText("|125 bar");
  await bo.selectText("Set to |");
  await bo.page.keyboard.press("Delete");
  await expectTexts(ann.page, ["Set to 125 bar"]);
  await ann.page.keyboard.press("Backspace");

  await ann.undoStep();
  expect(await ann.readSectionText()).toBe("Set to 125 bar");
  await ann.undoStep();

  await ann.expectExport("para:Set to  bar");
});

test("Enter after a colleague's join keeps the order of the text", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Stop.", "Open it.");
  await ann.selectText("|Open it.");
  await ann.typeText("Wait.");
  await bo.selectText("Stop.|");
  await bo.page.keyboard.press("Delete");
  await expectTexts(ann.page, ["Stop. Wait.Open it."]);

  await ann.typeText("\n");

  await ann.expectExport("para:Stop. Wait.", "para:Open it.");
});

for (const [shownKeys, queuedKeys] of [
  ["", "00"],
  ["0", "0"],
  ["00", ""],
] as const) {
  test(`overtyping 125 after "${shownKeys}" and before "${queuedKeys}" keeps both numbers`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Set to");
    await ann.selectText("Set to|");
    await ann.typeText(" 125");
    await bo.selectText("Set to |125", "Set to 125|");
    await ann.typeText(shownKeys);
    const releaseRequest = await ann.typeDelayedText(`${queuedKeys} Nm`);

    await bo.page.keyboard.type("678");
    await waitUntilSaved(bo.page);
    await waitForConvergence(ann.peer, bo.peer);
    await releaseRequest();

    const text = await ann.readSectionText();
    const sides = await ann.listSides();
    expect(sides.toSorted()).toEqual(["Set to 12500 Nm", "Set to 678"]);
    expect(sides).toContain(text);
  });
}

test("overtyping a word adds no digits to a colleague's number behind it", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Set to ");
  await bo.selectText("Set |to ", "Set to |");
  await ann.selectText("Set to |");
  await ann.typeText("125");

  await bo.typeText("678");

  await expectTexts(ann.page, ["Set 678 125"]);
});

for (const readCount of [1, 2]) {
  test(`a caret follows the word that replaces a colleague's typing error (read count ${readCount})`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Stop.");
    await ann.selectText("Stop.|");
    await ann.typeText("\nX");
    await bo.selectText("X|");
    await ann.selectText("|X", "X|");
    if (readCount === 2) {
      await ann.page.keyboard.press("Backspace");
      await ann.waitUntilSynchronized();
    }
    await ann.typeText("125");
    // After more than 1,000 ms, Bo's first key applies to the text that his page shows.
    await bo.page.clock.setFixedTime((await bo.page.evaluate(() => Date.now())) + 1500);

    await bo.typeText(" 48");

    await ann.expectExport("para:Stop.", "para:125 48");
    expect(await ann.listSides()).toEqual([]);
  });
}
