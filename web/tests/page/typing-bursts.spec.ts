/** When a user's keys reach colleagues, and theirs the user. */
import { setTimeout as sleep } from "node:timers/promises";
import type { Page, Route } from "@playwright/test";
import { holdReplies } from "../support/delays";
import { expect, waitUntilSaved } from "../support/fixtures";
import { advanceClock, createParagraph, createTable, expectTexts, readTexts } from "./support";
import { test, type Typist } from "./two-typists";

/** Waits until the editor has checked for the end of its burst, and has gone on. */
async function waitForRenewal(page: Page): Promise<void> {
  await page.waitForRequest(
    (request) => request.method() === "PUT" && request.url().includes("/bursts/"),
  );
}

test("a pause of 5 s inside a number shows no part of it to a colleague", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Torque to");
  await ann.selectText("Torque to|");
  await ann.typeKeys(" 12");

  await advanceClock(ann.page, 5000);
  for (let count = 0; count < 3; count++) await waitForRenewal(ann.page);

  await expectTexts(bo.page, ["Torque to "]);
  await expect(ann.page.getByTestId("unsent-count")).toContainText("2 edits not yet");
  await ann.typeKeys("50 ");
  await expectTexts(bo.page, ["Torque to 1250 "]);
});

for (const [name, finishWord] of Object.entries({
  "a longer pause": (page: Page) => advanceClock(page, 6000),
  "a caret key": (page: Page) => page.keyboard.press("Home"),
  "closing the tab": (page: Page) => page.close(),
})) {
  test(`${name} publishes the last word`, async ({ openRemoteTypists }) => {
    const [ann, bo] = await openRemoteTypists("Torque to");
    await ann.selectText("Torque to|");
    await ann.typeKeys(" 1250");

    await finishWord(ann.page);

    await expectTexts(bo.page, ["Torque to 1250"]);
  });
}

test("a pause counts from the caret movement, also if its burst starts late", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Go");
  await bo.selectText("Go|");
  await bo.typeText(" on");
  const { held, release } = await holdReplies(ann.page, "**/bursts/*", "isGranted");
  await ann.selectText("|Go on");
  await held;
  await bo.typeKeys(" now ");

  await advanceClock(ann.page, 6000);
  release();

  await expectTexts(ann.page, ["Go on now "]);
});

test("a word is published after a crash of the peer", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Torque to");
  await ann.selectText("Torque to|");
  await ann.typeKeys(" 1250");

  await ann.peer.kill();
  await ann.peer.start();

  await expectTexts(bo.page, ["Torque to 1250"]);
});

test("a title shows no part of a number to a colleague", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Go");
  const title = bo.page.locator(".ProseMirror h1");
  await ann.selectText("Pumps|");
  await ann.typeKeys(" 12");

  for (let count = 0; count < 3; count++) await waitForRenewal(ann.page);

  await expect(title).toHaveText("Pumps");
  await expect(ann.page.getByTestId("unsent-count")).toContainText("2 edits not yet");
  await ann.typeKeys("50 ");
  await expect(title).toHaveText("Pumps 1250");
});

for (const [keys, expected] of Object.entries({
  "480 ": "480 M8 50 bar",
  "480 Nm ": "480 Nm M8 50 bar",
  "480\n": "480\nM8 50 bar",
  "480\nUse": "480\nUse M8 50 bar",
})) {
  test(`${JSON.stringify(keys)} before a word that has just arrived adds no second space`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("50 bar");
    for (const typist of [ann, bo]) await typist.selectText("|50 bar");
    await ann.endBursts();
    await ann.typeKeys("M8 ");
    await expectTexts(bo.page, ["M8 50 bar"]);

    await bo.typeKeys(keys);

    expect(await bo.readSectionText()).toBe(expected);
  });
}

for (const pauseMillis of [0, 5000]) {
  test(`two words before a sentence with a digit are both shown, with ${pauseMillis} ms between their keys`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Torque to 50 Nm now");
    for (const typist of [ann, bo]) await typist.selectText("|Torque to 50 Nm now");

    for (const [annKey, boKey] of ["CW", "ha", "ei", "ct", "k.", "  "]) {
      await ann.typeKeys(annKey!);
      await bo.typeKeys(boKey!);
      for (const { page } of [ann, bo]) await advanceClock(page, pauseMillis);
    }

    expect(await ann.readSectionText()).toMatch(
      /^(Check Wait\.|Wait\. Check) Torque to 50 Nm now$/,
    );
    expect(await ann.listSides()).toEqual([]);
  });
}

for (const pauseMillis of [0, 5000]) {
  test(`two words at one offset are both shown, with ${pauseMillis} ms between their keys`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Go now");
    for (const typist of [ann, bo]) await typist.selectText("|Go now");

    for (const [annKey, boKey] of ["SW", "ee", "tt", "  "]) {
      await ann.typeKeys(annKey!);
      await bo.typeKeys(boKey!);
      for (const { page } of [ann, bo]) await advanceClock(page, pauseMillis);
    }

    expect(await ann.readSectionText()).toMatch(/^(Set Wet|Wet Set) Go now$/);
    expect(await ann.listSides()).toEqual([]);
  });
}

for (const keys of [["1"], ["1", "7", "Backspace"]]) {
  test(`a number that conflicts stays whole after ${keys.join(" ")} and a restart`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Use  Nm");
    const { page, peer } = ann;
    const node = await peer.findNodeId("Use  Nm");
    await ann.selectText("Use | Nm");
    for (const key of keys) {
      await page.keyboard.press(key);
      await waitUntilSaved(page);
    }
    await bo.peer.submitEdit("Bo", { op: "text", node, offset: 4, insert: "346" });
    await expect(page.getByTestId("page-wait")).not.toBeEmpty();
    await page.route("**/api/v1/edits", (route) => route.abort());
    await Promise.all([page.waitForRequest("**/api/v1/edits"), page.keyboard.type("2")]);
    await page.keyboard.type("5");

    await peer.kill();
    await peer.start();
    await page.unrouteAll({ behavior: "wait" });

    expect((await ann.listSides()).toSorted()).toEqual(["Use 125 Nm", "Use 346 Nm"]);
    expect(await ann.readSectionText()).toBe("Use 125 Nm");
  });
}

test("a user who never pauses gets a colleague's edit between two words", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Stop. Go");
  await ann.selectText("Stop. Go|");
  await ann.typeKeys(" o");
  await bo.selectText("|Stop. Go ");
  await bo.typeKeys("Wait. ");
  await expect(ann.page.getByTestId("page-wait")).toContainText("A colleague has changed");
  const hasArrived = async () => (await readTexts(ann.page))[0]!.startsWith("Wait.");

  // Ann's clock is fixed, so no pause ends her burst.
  let wordCount = 1;
  for (; !(await hasArrived()); wordCount++) {
    await ann.typeKeys("n");
    expect(await hasArrived()).toBe(false);
    await ann.typeKeys(" o");
  }
  await ann.typeKeys("n");

  await expect(ann.page.getByTestId("page-wait")).toBeEmpty();
  expect(await ann.readSectionText()).toBe(`Wait. Stop. Go${" on".repeat(wordCount)}`);
});

/**
 * Exceeds `CompositionPolicy.minBacklogMillis`, below which edits are deferred as live ones, and the
 * 10 s within which authors merge as live typists. So no result depends on the machine's speed.
 */
const BACKLOG_SPAN_MILLIS = 10_500;

/** Ann types "1", and then catches up with Bo's "346" at the same offset. */
async function catchUpInsideWord(ann: Typist, bo: Typist): Promise<void> {
  const [node, other] = [await bo.peer.findNodeId("Use  Nm"), await bo.peer.findNodeId("x")];
  await bo.peer.api.setOnline(false);
  await ann.selectText("Use | Nm");
  await ann.typeKeys("1");
  await bo.peer.submitEdit("Bo", { op: "text", node, offset: 4, insert: "346" });
  await sleep(BACKLOG_SPAN_MILLIS);
  for (let count = 0; count < 400; count++) {
    await bo.peer.submitEdit("Bo", { op: "text", node: other, offset: 0, insert: "x" });
  }

  await bo.peer.api.setOnline(true);
  await expect.poll(async () => (await readTexts(ann.page))[1]).toBe("x".repeat(401));
}

test("a catch-up does not hide the word that is being typed", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Use  Nm", "x");

  await catchUpInsideWord(ann, bo);

  const [text] = await readTexts(ann.page);
  expect(text, "the known symptom").toContain("346");
  test.fail();
  expect(text).toBe("Use 1 Nm");
});

for (const { keys, isSwapped, expectedText, expectedSides } of [
  {
    keys: "2 7 Backspace 5",
    isSwapped: false,
    expectedText: "Use 125 Nm",
    expectedSides: ["Use 125 Nm", "Use 346 Nm"],
  },
  {
    keys: "2 Control+z 4 8",
    isSwapped: false,
    expectedText: "Use 48 Nm",
    expectedSides: ["Use 48 Nm", "Use 346 Nm"],
  },
  ...[false, true].map((isSwapped) => ({
    keys: "2 5 Enter",
    isSwapped,
    expectedText: "Use 125\n Nm",
    expectedSides: ["Use 125\u2029 Nm", "Use 346 Nm"],
  })),
]) {
  test(`a catch-up is merged during a word, which stays whole after ${keys}${isSwapped ? ", with swapped device ids" : ""}`, async ({
    openRemoteTypists,
  }) => {
    const [first, second] = await openRemoteTypists("Use  Nm", "x");
    const [ann, bo] = isSwapped ? [second, first] : [first, second];
    await catchUpInsideWord(ann, bo);
    await expectTexts(ann.page, ["Use 346 Nm", "x".repeat(401)]);
    for (const key of keys.split(" ")) {
      await ann.page.keyboard.press(key);
      await waitUntilSaved(ann.page);
    }

    expect({ text: await ann.readSectionText(), sides: await ann.listSides() }).toEqual({
      text: `${expectedText}\n${"x".repeat(401)}`,
      sides: expectedSides,
    });
  });
}

test("a line break in a cell waits for a colleague's number", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Stop.");
  await ann.peer.submitEdit("Ann", {
    op: "insert",
    parent: ann.id,
    node: createTable(["Torque to"]),
  });
  await expectTexts(bo.page, ["Stop.", "Torque to"]);
  await expectTexts(ann.page, ["Stop.", "Torque to"]);
  await ann.selectText("Torque to|");
  await bo.selectText("|Torque to");
  await ann.typeKeys(" 12");
  await bo.typeKeys("Max");
  await bo.page.keyboard.press("Shift+Enter");
  await expect(ann.page.getByTestId("page-wait")).not.toBeEmpty();

  await ann.typeKeys("50 Nm");
  await ann.endBursts();

  await expectTexts(bo.page, ["Stop.", "Max", "Torque to 1250 Nm"]);
});

test("a corrected word that has waited for another tab is one undo step", async ({
  openTypists,
}) => {
  const [ann, bo] = await openTypists("Go");
  await ann.selectText("Go|");
  await ann.typeKeys(" on");
  await expectTexts(bo.page, ["Go on"]);
  await bo.selectText("|Go on");
  for (const key of ["1", "7", "Backspace", "2", "Control+z", "4", "8", " "])
    await bo.page.keyboard.press(key);
  await expect(bo.page.getByTestId("page-wait")).toContainText("Another tab");

  await advanceClock(ann.page, 6000);

  await bo.expectExport("para:48 Go on");
});

test("keys that have waited for another tab form no word with its number", async ({
  openTypists,
}) => {
  const [ann, bo] = await openTypists("Set to ");
  for (const typist of [bo, ann]) await typist.selectText("Set to |");
  await ann.waitForCarets();
  await ann.typeKeys("125");
  await expectTexts(bo.page, ["Set to 125"]);
  await bo.page.keyboard.type("48");
  await expect(bo.page.getByTestId("page-wait")).toContainText("Another tab");

  await advanceClock(bo.page, 4000);
  await advanceClock(ann.page, 6000);

  await bo.expectExport("para:Set to 48 125");
});

test("keys on a shared page do not wait for a peer that hangs", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Go");
  await bo.selectText("Go|");
  await bo.typeText(" on");
  await ann.page.route("**/bursts/*", () => {});
  await ann.selectText("|Go on");
  await ann.page.keyboard.type("Now ");

  await advanceClock(ann.page, 2500);

  await expect.poll(() => readTexts(ann.page)).toEqual(["Now Go on"]);
});

test("the keys of a single user wait for no request of a burst", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain"));
  const { page } = section;
  await page.route("**/bursts/*", () => {});
  await section.selectText("Drain|");

  for (const key of [..." it", "Home", ..."Now "]) await page.keyboard.press(key);

  expect(await readTexts(page)).toEqual(["Now Drain it"]);
  await section.expectExport("para:Now Drain it");
});

test("a character waits behind the keys that leave a selection of two paragraphs", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Close it.", "Drain it.");
  await bo.selectText("Pumps|");
  await ann.selectText("Pumps|");
  await ann.waitForCarets();
  const { held, release } = await holdReplies(ann.page, "**/bursts/*", "isGranted");
  await ann.selectText("|Close it.", "Drain it.|");
  await held;

  for (const key of ["Control+b", "End", ..." Now"]) await ann.page.keyboard.press(key);
  release();

  expect(await ann.readSectionText()).toBe("Close it.\nDrain it. Now");
});

/** Makes every edit that the peer of `page` defers seem `waitingMillis` old. */
async function setDeferralAge(page: Page, waitingMillis: number): Promise<void> {
  const rewriteReply = async (route: Route) => {
    const response = await route.fetch();
    const age = `"waitingMillis":${waitingMillis}`;
    await route.fulfill({
      response,
      body: (await response.text()).replace(/"waitingMillis":\d+/, age),
    });
  };
  // A request that is pending when the test ends fails.
  await page.route("**/bursts/*", (route) => rewriteReply(route).catch(() => {}));
}

/** Ann replaces 40 by `word`, and Bo's 120 is due from then on. Returns the sides after `rest`. */
async function continuePhrase([ann, bo]: [Typist, Typist], word: string, rest: string) {
  const node = await bo.peer.findNodeId("Set 40 Nm.");
  await setDeferralAge(ann.page, 7000);
  await bo.peer.api.setOnline(false);
  await ann.selectText("Set |40 Nm.", "Set 40| Nm.");
  await ann.typeKeys(`${word} `);
  await waitUntilSaved(ann.page);
  await bo.peer.submitEdit("Bo", { op: "text", node, offset: 4, delete: 2, insert: "120" });
  await bo.peer.api.setOnline(true);
  await expect(ann.page.getByTestId("page-wait")).not.toBeEmpty();

  await ann.typeKeys("or ");
  await waitUntilSaved(ann.page);
  for (let count = 0; count < 2; count++) await waitForRenewal(ann.page);
  await ann.typeKeys(rest);

  await expect(ann.page.locator(".page-conflict-badge")).toBeVisible();
  return (await ann.listSides()).toSorted();
}

test("a phrase continues in its own side after the merge between two words", async ({
  openRemoteTypists,
}) => {
  const sides = await continuePhrase(await openRemoteTypists("Set 40 Nm."), "80", "975");

  expect(sides).toEqual(["Set 120 Nm.", "Set 80 or 975 Nm."]);
});

test("a phrase without a number continues in its own side", async ({ openRemoteTypists }) => {
  const sides = await continuePhrase(await openRemoteTypists("Set 40 Nm."), "low", "high");

  expect(sides, "the known symptom").toEqual(["Set 120 high Nm.", "Set low or  Nm."]);
  test.fail();
  expect(sides).toEqual(["Set 120 Nm.", "Set low or high Nm."]);
});

test("a space after a caret movement merges no deferred number before the next word", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Use 40 Nm.");
  const node = await bo.peer.findNodeId("Use 40 Nm.");
  await setDeferralAge(ann.page, 7000);
  await bo.peer.api.setOnline(false);
  await ann.selectText("Use 40| Nm.");
  await ann.typeKeys(" ");
  await waitUntilSaved(ann.page);
  await bo.peer.submitEdit("Bo", { op: "text", node, offset: 4, delete: 2, insert: "60" });
  await bo.peer.api.setOnline(true);
  await expect(ann.page.getByTestId("page-wait")).not.toBeEmpty();

  await ann.typeKeys("max");
  await advanceClock(ann.page, 6000);

  await expect(ann.page.locator(".page-conflict-badge")).toBeVisible();
  expect((await ann.listSides()).toSorted()).toEqual(["Use 40 max Nm.", "Use 60 Nm."]);
});

test("a user who only deletes gets a colleague's edit between two words", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Stop. Go on and on");
  await setDeferralAge(ann.page, 9000);
  const node = await bo.peer.findNodeId("Stop. Go on and on");
  await ann.selectText("Stop. Go on and on|");
  await ann.page.keyboard.press("Backspace");
  await waitUntilSaved(ann.page);
  await bo.peer.submitEdit("Bo", { op: "text", node, offset: 0, insert: "Wait. " });
  await expect(ann.page.getByTestId("page-wait")).not.toBeEmpty();

  for (let count = 0; count < "n and o".length; count++) {
    await ann.page.keyboard.press("Backspace");
    await waitUntilSaved(ann.page);
  }

  const [text] = await readTexts(ann.page);
  expect(text, "the known symptom").toBe("Stop. Go o");
  test.fail();
  expect(text).toBe("Wait. Stop. Go o");
});

/** Sets Ann's caret at the "|" of `markedText`. Her peer then defers Bo's `replacements` of words. */
async function deferReplacements(
  [ann, bo]: [Typist, Typist],
  markedText: string,
  replacements: Record<string, string>,
  waitingMillis = 9000,
): Promise<void> {
  const text = markedText.replace("|", "");
  const node = await bo.peer.findNodeId(text);
  await bo.selectText("Pumps|");
  await ann.selectText("Pumps|");
  await ann.waitForCarets();
  await setDeferralAge(ann.page, waitingMillis);
  await ann.selectText(markedText);
  for (let count = 0; count < 2; count++) await waitForRenewal(ann.page);
  const splices = Object.entries(replacements)
    .map(([word, insert]) => ({ offset: text.indexOf(word), delete: word.length, insert }))
    .toSorted((first, second) => second.offset - first.offset);
  await bo.peer.submitEdit(
    "Bo",
    ...splices.map((each) => ({ op: "text", node, ...each }) as const),
  );
  await expect(ann.page.getByTestId("page-wait")).not.toBeEmpty();
}

/** After each key, the editor has the current age of the deferred edits. */
async function pressKeysAfterRenewals(page: Page, keys: string[]): Promise<void> {
  for (const key of keys) {
    await page.keyboard.press(key);
    await waitUntilSaved(page);
    for (let count = 0; count < 2; count++) await waitForRenewal(page);
  }
}

test("a user who only moves the caret gets a colleague's edit within 10 s", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Stop. Go on");
  await deferReplacements([ann, bo], "Stop. Go |on", { Stop: "Wait" }, 9900);

  await pressKeysAfterRenewals(ann.page, ["ArrowRight", "ArrowLeft"]);

  const [text] = await readTexts(ann.page);
  expect(text, "the known symptom").toBe("Stop. Go on");
  test.fail();
  expect(text).toBe("Wait. Go on");
});

test("Backspace after repeated caret keys cuts no deferred number", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Torque to 40");
  await deferReplacements([ann, bo], "|Torque to 40", { 40: "125" });

  for (let count = 0; count < 8; count++) await ann.page.keyboard.press("ArrowRight");
  await pressKeysAfterRenewals(ann.page, ["End", "Backspace", "Backspace"]);

  expect((await ann.listSides()).toSorted()).toEqual(["Torque to ", "Torque to 125"]);
});

test("Backspace after a caret key cuts no number that was deferred for 15 s", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Torque to 40");
  await deferReplacements([ann, bo], "|Torque to 40", { 40: "125" }, 15_000);

  await pressKeysAfterRenewals(ann.page, ["ArrowRight", "End", "Backspace", "Backspace"]);

  const values = [await ann.readSectionText(), ...(await ann.listSides())];
  expect(values, "the known symptom").toEqual(["Torque to 1"]);
  test.fail();
  expect(values).toContain("Torque to 125");
});

test("Backspace after a pause of 1 s cuts no number that was due", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Torque to 40");
  await deferReplacements([ann, bo], "|Torque to 40", { 40: "125" });
  await advanceClock(ann.page, 1100);
  await expectTexts(ann.page, ["Torque to 125"]);

  await pressKeysAfterRenewals(ann.page, ["End", "Backspace", "Backspace"]);

  const values = [await ann.readSectionText(), ...(await ann.listSides())];
  expect(values, "the known symptom").toEqual(["Torque to 1"]);
  test.fail();
  expect(values).toContain("Torque to 125");
});

test("a deletion of several words and their replacement stay in one side", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Use M12 at 40 or so");
  await deferReplacements([ann, bo], "Use M12 at 40 or so|", { M12: "M16" });

  await pressKeysAfterRenewals(ann.page, Array<string>("40 or so".length).fill("Backspace"));
  await ann.typeKeys("55 Nm.");

  expect((await ann.listSides()).toSorted()).toEqual(["Use M12 at 55 Nm.", "Use M16 at 40 or so"]);
});

test("a correction between two deferred changes replaces the whole number", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Open the valve. Torque to 40 Nm. Close the cover.");
  await deferReplacements([ann, bo], "Open the valve. Torque to 4|0 Nm. Close the cover.", {
    valve: "drain",
    cover: "hatch",
  });

  await pressKeysAfterRenewals(ann.page, ["ArrowRight", "Backspace", "Backspace", "5", "5"]);

  expect(await ann.readSectionText()).toBe("Open the drain. Torque to 55 Nm. Close the hatch.");
});

test("typing over a selection replaces no deferred number", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Torque to 40 Nm.");
  await deferReplacements([ann, bo], "Torque to |40 Nm.", { 40: "125" });

  await pressKeysAfterRenewals(ann.page, ["Shift+ArrowRight", "Shift+ArrowRight", "5", "5"]);

  expect((await ann.listSides()).toSorted()).toEqual(["Torque to 125 Nm.", "Torque to 55 Nm."]);
});
