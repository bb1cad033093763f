/** Undo while two users type in one paragraph, with a fixed order of their keys. */
import { SKIPPED_UNDO_NOTICE } from "../../src/common/page-contract";
import { expect, waitUntilSaved } from "../support/fixtures";
import { advanceClock, PAUSE_MILLIS, expectTexts } from "./support";
import { test } from "./two-typists";

test("an undone Enter leaves the caret outside a colleague's number", async ({ openTypists }) => {
  const [ann, bo] = await openTypists("Tighten to");
  await ann.selectText("Tighten to|");
  await ann.typeText(" 12");
  await bo.selectText("Tighten to 12|");
  await bo.typeText("\n");
  await ann.typeText("50 Nm.");

  await bo.undoStep();
  await expectTexts(bo.page, ["Tighten to 1250 Nm."]);
  await bo.typeText(" Use 48");

  expect(await bo.readSectionText()).toBe("Tighten to 1250 Use 48 Nm.");
});

for (const text of ["48", " 48"]) {
  test(`"${text}" after an undone Enter does not extend a number that was appended since`, async ({
    openTypists,
  }) => {
    const [ann, bo] = await openTypists("Tighten to ");
    for (const typist of [ann, bo]) await typist.selectText("Tighten to |");
    await bo.typeText("\n");
    await ann.typeText("1250 Nm");

    await bo.undoStep();
    await bo.typeText(text);

    expect(await bo.readSectionText()).toBe(`Tighten to ${text} 1250 Nm`);
  });
}

for (const start of ["Set to", "Set valve 2 to"]) {
  test(`a number after "${start}" is undone while a colleague types in its sentence`, async ({
    openTypists,
  }) => {
    const [ann, bo] = await openTypists(`${start}  bar`);
    await bo.selectText(`${start}  bar|`);
    await ann.selectText(`${start} | bar`);
    await ann.typeText("125");
    await bo.typeKeys(" now");
    await advanceClock(bo.page, PAUSE_MILLIS);

    await ann.page.keyboard.press("Control+z");
    await ann.page.keyboard.type("130");

    await expect.poll(() => ann.readSectionText()).toBe(`${start} 130 bar now`);
    await expect(ann.page.getByText(SKIPPED_UNDO_NOTICE.message)).toBeHidden();
  });
}

test("a redo restores the number that was undone beside a colleague's typing", async ({
  openTypists,
}) => {
  const [ann, bo] = await openTypists("Set valve 2 to  bar");
  await bo.selectText("Set valve 2 to  bar|");
  await ann.selectText("Set valve 2 to | bar");
  await ann.typeText("125");
  await bo.typeKeys(" now");
  await advanceClock(bo.page, PAUSE_MILLIS);
  await ann.undoStep();
  await ann.expectExport("para:Set valve 2 to  bar now");

  await ann.page.keyboard.press("Control+y");

  await ann.expectExport("para:Set valve 2 to 125 bar now");
});

for (const [description, oldValue, ageMillis] of [
  ["replaced a value", "100", 0],
  ["is over 10 s old", "", 11_000],
] as const) {
  test(`a skipped undo selects a typed number that ${description}`, async ({ openTypists }) => {
    const [ann, bo] = await openTypists(`Set valve 2 to ${oldValue} bar`);
    await bo.selectText(`Set valve 2 to ${oldValue} bar|`);
    await ann.selectText(`Set valve 2 to |${oldValue} bar`, `Set valve 2 to ${oldValue}| bar`);
    await ann.typeText("125");
    await bo.typeKeys(" now");
    await advanceClock(bo.page, PAUSE_MILLIS);
    await ann.page.clock.setFixedTime((await ann.page.evaluate(() => Date.now())) + ageMillis);

    await ann.undoStep();
    await expect(ann.page.getByText(SKIPPED_UNDO_NOTICE.message)).toBeVisible();
    await ann.expectExport("para:Set valve 2 to 125 bar now");
    await ann.typeText("130");

    await ann.expectExport("para:Set valve 2 to 130 bar now");
  });
}

test("a skipped undo leaves the caret and a number that a colleague has extended", async ({
  openTypists,
}) => {
  const [ann, bo] = await openTypists("Set valve 2 to  bar");
  await ann.selectText("Set valve 2 to | bar");
  await ann.typeText("25");
  await bo.selectText("Set valve 2 to |25 bar");
  await bo.typeText("1");

  await ann.undoStep();
  await expect(ann.page.getByText(SKIPPED_UNDO_NOTICE.message)).toBeVisible();
  await ann.typeText(" or 130");

  await ann.expectExport("para:Set valve 2 to 125 or 130 bar");
});

test("keys that are queued while a colleague undoes a split are saved", async ({ openTypists }) => {
  const [ann, bo] = await openTypists("Stop. Fit part");
  await ann.selectText("Stop. Fit part|");
  await bo.selectText("Stop. |Fit part");
  await ann.typeText(" 12");
  await bo.typeText("\n");
  await ann.typeText("34");
  const releaseRequest = await ann.typeDelayedText("56");

  // The undo waits for Ann's word until it times out.
  await bo.page.keyboard.press("Control+z");
  await expect(bo.page.getByTestId("page-wait")).toContainText("Another tab");
  await advanceClock(bo.page, 30_000);
  await waitUntilSaved(bo.page);
  await advanceClock(bo.page, PAUSE_MILLIS);
  await releaseRequest();
  await ann.typeText("7");

  expect(await ann.readSectionText()).toBe("Stop. Fit part 1234567");
});
