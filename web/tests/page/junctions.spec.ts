/** Input at a selection that a colleague's join or keys have made touch other text. */
import type { Page } from "@playwright/test";
import { expect, waitUntilSaved } from "../support/fixtures";
import { advanceClock, PAUSE_MILLIS, expectTexts, pasteData } from "./support";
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
    await bo.waitUntilSynchronized();
    await expectTexts(ann.page, ["Set to 127 bolts"]);

    await INPUTS[input](ann.page);

    expect(await ann.readSectionText()).toBe(expected);
  });
}

test("a second Backspace at a colleague's join deletes", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Set to 12;", " bar");
  await ann.selectText("| bar");
  await bo.selectText("Set to 12;|");
  await bo.page.keyboard.press("Delete");
  await bo.waitUntilSynchronized();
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
  // Ann's typing must stay under 10 s old, so that its skipped undo erases it.
  await waitUntilSaved(bo.page);
  await advanceClock(bo.page, PAUSE_MILLIS);
  await advanceClock(ann.page, 3500);
  await expectTexts(ann.page, ["Set to 125 bar"]);
  await ann.page.keyboard.press("Backspace");

  await ann.undoStep();
  await ann.expectExport("para:Set to 125 bar");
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
  await bo.waitUntilSynchronized();
  await expectTexts(ann.page, ["Stop.Wait.Open it."]);

  await ann.typeText("\n");

  await ann.expectExport("para:Stop.Wait.", "para:Open it.");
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

for (const [text, expected] of [
  [" 48", "Set to  48 125"],
  ["48", "Set to 48 125"],
] as const) {
  test(`"${text}" forms no number with one that has just arrived at the caret`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Set to ");
    for (const typist of [ann, bo]) await typist.selectText("Set to |");
    await ann.typeText("125");

    await bo.typeKeys(text);
    await bo.undoStep();
    await bo.typeText(text);

    await ann.expectExport(`para:${expected}`);
  });
}

for (const [oldTitle, title, keys, expected] of [
  ["Pump ", "Pump 40", "1 2 5 0", "Pump 1250 40"],
  ["Pump 40", "Pump 975", "Backspace Backspace 5 5", "Pump 975 55"],
  ["Pump 40", "Pump 400", "5", "Pump 400 5"],
  ["Pump 40", "Main pump 40", "Backspace 5", "Main pump 45"],
] as const) {
  test(`${keys} in a title that has just become "${title}" forms no word with a colleague's`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Go");
    const heading = ann.page.locator(".ProseMirror h1");
    const setTitle = async (label: string) => {
      await bo.peer.submitEdit("Bo", { op: "relabel", node: ann.id, label });
      await expect.poll(() => heading.textContent()).toBe(label);
    };
    await setTitle(oldTitle);
    await ann.selectText(`${oldTitle}|`);
    await setTitle(title);

    for (const key of keys.split(" ")) await ann.page.keyboard.press(key);

    await ann.waitUntilSynchronized();
    expect((await bo.peer.api.getNode(ann.id)).label).toBe(expected);
  });
}
