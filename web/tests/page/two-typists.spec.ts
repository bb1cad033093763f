/** Enter while two users type in one paragraph, with a fixed order of their keys. */
import { expect, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import { expectTexts, readTexts } from "./support";
import { test } from "./two-typists";

for (const [initialText, annText, boText] of [
  ["50 bar is the limit.", "125 Nm", "48 bolts"],
  ["Open the valve.", "Use 48 bolts.", "Tighten 125 Nm."],
] as const) {
  test(`two paragraphs typed concurrently before "${initialText}" are both shown whole`, async ({
    openTypists,
  }) => {
    const [ann, bo] = await openTypists(initialText);
    for (const typist of [ann, bo]) await typist.selectText(`|${initialText}`);
    const releaseAnnRequest = await ann.typeDelayedText(`${annText}\n`);
    const releaseBoRequest = await bo.typeDelayedText(boText);

    await releaseBoRequest();
    await releaseAnnRequest();
    await ann.waitUntilSynchronized();
    await bo.typeText("\n");

    expect((await readTexts(ann.page)).sort()).toEqual([initialText, annText, boText].sort());
  });
}

for (const [initialText, annText, boText] of [
  ["50 bar is the limit.", "125 Nm", "48 bolts"],
  ["Open the valve.", "Tighten 125 Nm.", "Use 48 bolts."],
] as const) {
  for (const boDelay of [0, 2, 4]) {
    test(`lines before "${initialText}" stay whole if one starts ${boDelay} keys later`, async ({
      openRemoteTypists,
    }) => {
      const [ann, bo] = await openRemoteTypists(initialText);
      await ann.selectText(`|${initialText}`);
      await bo.selectText(`${initialText}|`);
      const [annKeys, boKeys] = [`${annText}\n`, `${boText}\n`];

      for (let index = 0; index < annKeys.length + boKeys.length; index++) {
        if (index === boDelay) await bo.page.keyboard.press("Home");
        await ann.typeText(annKeys.charAt(index));
        await bo.typeText(boKeys.charAt(index - boDelay));
      }

      expect(await ann.listSides()).toEqual([]);
      const texts = await readTexts(ann.page);
      expect(texts.pop()).toBe(initialText);
      expect(texts.sort()).toEqual([annText, boText].sort());
    });
  }
}

test("a line that a conflict hides keeps its exponent and its correction", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar");
  for (const typist of [ann, bo]) await typist.selectText("|50 bar");
  await ann.typeText("10");
  await ann.page.keyboard.press("Control+.");
  await ann.typeText("123");
  await bo.typeText("4");
  await ann.page.keyboard.press("Backspace");
  await ann.waitUntilSynchronized();
  await bo.typeText("8");

  await ann.typeText("\n");
  await bo.typeText("\n");

  await expectTexts(ann.page, ["1012", "48", "50 bar"]);
  await expect(ann.page.locator(".ProseMirror sup")).toHaveText(["12"]);
});

test("a colleague's correction of a line survives its Enter", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Open it.");
  await ann.selectText("|Open it.");
  await ann.typeText("Use 48 bolts.");
  await bo.selectText("Use |48 bolts.Open it.", "Use 48| bolts.Open it.");
  await bo.typeText("36");

  await ann.typeText("\n");

  await expectTexts(ann.page, ["Use 36 bolts.", "Open it."]);
});

for (const { name, text, boKey, annText, boText, createExpected } of [
  {
    name: "a line and an appended word",
    text: "Open the valve and wait",
    boKey: "End",
    annText: "Use 1250 bolts ",
    boText: " 48",
    createExpected: (disputedText: string) => ["Use 1250 bolts ", `${disputedText} 48`],
  },
  {
    name: "two lines",
    text: "Stop the pump. Open the valve.",
    boKey: "Home",
    annText: "125",
    boText: "48\n",
    createExpected: (disputedText: string) => ["48", "125", disputedText],
  },
]) {
  test(`Enter before an older conflict shows ${name} whole`, async ({ openRemoteTypists }) => {
    const [ann, bo] = await openRemoteTypists(text);
    for (const typist of [ann, bo]) {
      await typist.selectText(text.replace("valve", "|valve"), text.replace("valve", "valve|"));
    }
    const releaseRequest = await ann.typeDelayedText("A");
    await bo.page.keyboard.type("B");
    await waitUntilSaved(bo.page);
    await waitForConvergence(ann.peer, bo.peer);
    await releaseRequest();
    expect(await ann.listSides()).toHaveLength(2);
    const disputedText = await ann.readSectionText();
    await ann.page.keyboard.press("Home");
    await bo.page.keyboard.press(boKey);
    await ann.typeText(annText);
    await bo.typeText(boText);

    await ann.typeText("\n");

    await expectTexts(ann.page, createExpected(disputedText));
    expect(await ann.listSides()).toHaveLength(2);
  });
}

test("an Enter that crosses a colleague's first key ends its own line", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar");
  for (const typist of [ann, bo]) await typist.selectText("|50 bar");
  await ann.typeText("125");
  const releaseRequest = await ann.typeDelayedText("\n");
  await bo.page.keyboard.type("4");
  await waitUntilSaved(bo.page);
  await waitForConvergence(ann.peer, bo.peer);

  await releaseRequest();

  // The order of the two site ids decides whether the key conflicts with the line.
  const sides = await ann.listSides();
  if (sides.length > 0) expect(sides).toContain("125\u202950 bar");
  else expect(await readTexts(ann.page)).toEqual(["125", "450 bar"]);
});

test("a first key that crosses a colleague's Enter goes before the older text", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar");
  for (const typist of [ann, bo]) await typist.selectText("|50 bar");
  await ann.typeText("125 Nm");
  const releaseRequest = await bo.typeDelayedText("48");
  await ann.page.keyboard.press("Enter");
  await waitUntilSaved(ann.page);
  await waitForConvergence(ann.peer, bo.peer);

  await releaseRequest();
  await bo.typeText(" bolts\n");

  await expectTexts(ann.page, ["125 Nm", "48 bolts", "50 bar"]);
  expect(await ann.listSides()).toEqual([]);
});

// The order of the site ids decides whether the first Enter hides or shows the other line.
// Each typist presses it first once on the same two peers, which covers both results.
for (const [annText, boText] of [
  ["125", "48"],
  ["Set 125", "Use 48"],
] as const) {
  test(`"${annText}" and "${boText}" before one word inside a paragraph become two lines`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Stop. 50 bar", "Wait. 60 bar");

    for (const [text, first, second] of [
      ["Stop. |50 bar", ann, bo],
      ["Wait. |60 bar", bo, ann],
    ] as const) {
      for (const typist of [ann, bo]) await typist.selectText(text);
      await ann.typeText(annText);
      await bo.typeText(boText);
      await first.typeText("\n");
      await second.typeText("\n");
    }

    await expectTexts(ann.page, [
      `Stop. ${annText}`,
      boText,
      "50 bar",
      `Wait. ${boText}`,
      annText,
      "60 bar",
    ]);
    expect(await ann.listSides()).toEqual([]);
  });
}
