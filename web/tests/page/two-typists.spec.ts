/** Enter while two users type in one paragraph, with a fixed order of their keys. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { advanceClock, PAUSE_MILLIS, expectTexts, readTexts } from "./support";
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
    await ann.waitForCarets();
    await ann.typeKeys(annText);
    await bo.page.keyboard.type(boText);
    await expect(bo.page.getByTestId("page-wait")).toContainText("Another tab");

    await ann.typeKeys("\n");
    await advanceClock(ann.page, PAUSE_MILLIS);
    await waitUntilSaved(bo.page);
    await bo.typeText("\n");

    const texts = (await readTexts(ann.page)).map((text) => text.trim());
    expect(texts.sort()).toEqual([initialText, annText, boText].sort());
  });
}

test("a line beside a colleague's keeps its exponent and its correction", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar");
  for (const typist of [ann, bo]) await typist.selectText("|50 bar");
  await ann.typeKeys("10");
  await ann.page.keyboard.press("Control+.");
  await ann.typeKeys("123");
  await bo.typeKeys("4");
  await ann.page.keyboard.press("Backspace");
  await bo.typeKeys("8");

  await ann.typeKeys("\n");
  await bo.typeText("\n");

  expect((await readTexts(ann.page)).toSorted()).toEqual(["1012", "48", "50 bar"]);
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
