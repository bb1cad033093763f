/** Keys of a user whose latest text is a side of a conflict, or could become one. */
import { SKIPPED_UNDO_NOTICE } from "../../src/common/page-contract";
import { expect, waitUntilSaved } from "../support/fixtures";
import { expectTexts, readTexts } from "./support";
import { test } from "./two-typists";

test("a word stays whole if its first key crosses a join", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("Use", "50 bolts");
  await ann.selectText("Use|");
  await bo.selectText("|50 bolts");
  await ann.typeText(" ");
  await pressConcurrentKeys([ann, "M"], [bo, "Backspace"]);
  await expectTexts(ann.page, ["Use 50 bolts"]);

  await ann.typeText("12");

  expect(await ann.listSides()).toEqual(["Use M12 50 bolts", "Use 50 bolts"]);
});

test("Backspace after Home leaves the user's hidden side whole", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("open valve 2");
  await ann.selectText("|open valve 2");
  await bo.selectText("open valve |2", "open valve 2|");
  await pressConcurrentKeys([ann, "N"], [bo, "3"]);
  await expectTexts(ann.page, ["open valve 3"]);
  await ann.typeText("ow ");

  await ann.page.keyboard.press("Home");
  await ann.page.keyboard.press("Backspace");

  expect(await ann.listSides()).toContain("Now open valve 2");
});

test("a skipped undo selects a number that is the shown side", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Set to ");
  for (const typist of [ann, bo]) await typist.selectText("Set to |");
  await ann.typeText("125");
  await bo.typeText("480");
  const [author, hiddenText] =
    (await ann.readSectionText()) === "Set to 125" ? [ann, "Set to 480"] : [bo, "Set to 125"];

  await author.undoStep();
  await expect(author.page.getByText(SKIPPED_UNDO_NOTICE.message)).toBeVisible();
  await author.typeText("130");

  expect(await author.listSides()).toEqual(["Set to 130", hiddenText]);
});

test("a first key keeps a prepended word whose author has typed elsewhere since", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("open valve 2");
  await bo.selectText("|open valve 2");
  await bo.typeText("slowly ");
  await bo.selectText("slowly open valve 2|");
  await bo.typeText(" now");

  await ann.selectText("|slowly open valve 2 now");
  await ann.typeText("Then ");

  await expectTexts(ann.page, ["Then slowly open valve 2 now"]);
  expect(await ann.listSides()).toEqual([]);
});

test("a caret stays behind a number whose last digit a conflict has hidden", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("");
  await ann.selectText("|");
  await ann.typeText("12");
  await bo.selectText("|12");
  await bo.page.clock.setFixedTime(Date.now() + 2000);
  await pressConcurrentKeys([ann, "5"], [bo, "M"]);
  await expectTexts(ann.page, ["M12"]);
  await ann.page.keyboard.press("End");
  await bo.typeText("8 ");
  await expectTexts(ann.page, ["M8 125"]);

  await ann.typeText(" Nm");

  await expectTexts(bo.page, ["M8 125 Nm"]);
});

test("Backspace corrects a word that a colleague's Enter has hidden", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar", "60 bar");

  // The order of the site ids decides whether the Enter hides the key, so each typist splits once.
  for (const [text, typist, splitter] of [
    ["50 bar", ann, bo],
    ["60 bar", bo, ann],
  ] as const) {
    for (const each of [ann, bo]) await each.selectText(`|${text}`);
    await splitter.typeText("125");
    await pressConcurrentKeys([typist, "4"], [splitter, "Enter"]);
    await expect
      .poll(() => readTexts(typist.page))
      .toContainEqual(expect.stringMatching(`^4?${text}$`));
    await typist.typeText("7");
    await typist.page.keyboard.press("Backspace");
    await typist.typeText("8 ");

    expect([...(await ann.listSides()), ...(await readTexts(ann.page))]).toContain(`48 ${text}`);
  }
  expect(await ann.listSides()).toHaveLength(2);
});

test("a first key does not extend a colleague's number that hides the text before the caret", async ({
  openRemoteTypists,
  typistLinks,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar");
  for (const typist of [ann, bo]) await typist.selectText("|50 bar");
  const resumeCallbacks = typistLinks.map((link) => link.pauseDelivery());
  await ann.page.keyboard.type("M8 ");
  await waitUntilSaved(ann.page);
  await ann.page.keyboard.press("ArrowLeft");
  await ann.page.keyboard.press("ArrowRight");
  for (const key of "48000") {
    await bo.page.keyboard.type(key);
    await waitUntilSaved(bo.page);
  }
  for (const resumeDelivery of resumeCallbacks) resumeDelivery();
  await expectTexts(ann.page, ["4800050 bar"]);

  await ann.typeText("12 ");

  expect((await ann.listSides()).toSorted()).toEqual(["4800050 bar", "M8 12 50 bar"]);
});

test("a key continues a first key that the undo of an Enter has revealed", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar", "60 bar");

  // The order of the site ids decides whether the undo reveals the key, so each typist splits once.
  for (const [text, typist, splitter] of [
    ["50 bar", ann, bo],
    ["60 bar", bo, ann],
  ] as const) {
    await splitter.selectText(`|${text}`);
    await splitter.typeText("125 ");
    await typist.selectText(`|125 ${text}`);
    await pressConcurrentKeys([typist, "4"], [splitter, "Enter"]);
    await expect
      .poll(() => readTexts(typist.page))
      .toContainEqual(expect.stringMatching(`^4?${text}$`));
    await typist.typeText("7");
    await pressConcurrentKeys([splitter, "Control+z"], [typist, "Backspace"]);
    await expect.poll(() => readTexts(typist.page)).not.toContain(text);

    await typist.typeText("8 ");

    expect([...(await ann.listSides()), ...(await readTexts(ann.page))]).toContain(`48 ${text}`);
  }
});

test("the undo of a hidden line's Enter returns the caret behind that line", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar", "60 bar");

  // The order of the site ids decides the order of the lines, so each typist undoes once.
  for (const [text, typist, colleague] of [
    ["50 bar", ann, bo],
    ["60 bar", bo, ann],
  ] as const) {
    for (const each of [ann, bo]) await each.selectText(`|${text}`);
    await pressConcurrentKeys([typist, "M"], [colleague, "4"]);
    await expect.poll(() => readTexts(typist.page)).toContain(`4${text}`);
    await typist.typeText("8 ");
    await colleague.typeText("8");
    await typist.typeText("\n");
    await colleague.typeText(" \n");
    await typist.page.clock.setFixedTime((await typist.page.evaluate(() => Date.now())) + 11_000);

    await typist.undoStep();
    await typist.typeText("x ");
  }

  const words = (await ann.readSectionText()).split(/\s+/);
  expect(words.toSorted().join(" ")).toBe("48 48 50 60 M8 M8 bar bar x x");
});

test("a first key keeps a prepended word after the user's own keys elsewhere", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("open valve 2");
  await bo.selectText("|open valve 2");
  await bo.typeText("slowly ");
  await ann.selectText("slowly open valve 2|");
  await ann.typeText(" now");

  await ann.selectText("|slowly open valve 2 now");
  await ann.typeText("Then ");

  await expectTexts(ann.page, ["Then slowly open valve 2 now"]);
  expect(await ann.listSides()).toEqual([]);
});

test("a first key keeps a prepended word after an undone Enter that the page never showed", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("open valve 2");
  await bo.selectText("|open valve 2");
  await bo.typeText("slowly ");
  await pressConcurrentKeys([bo, "Enter"], [bo, "Control+z"]);
  await bo.typeText("re");

  await ann.selectText("|slowly reopen valve 2");
  await ann.typeText("Then ");

  await expectTexts(ann.page, ["Then slowly reopen valve 2"]);
  expect(await ann.listSides()).toEqual([]);
});

test("the undo of an Enter in a deleted paragraph does not move the caret to the title", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("Use");
  await ann.selectText("Use|");
  await ann.typeText("\n");
  await bo.page.locator(".ProseMirror [data-text]").last().click();
  await pressConcurrentKeys([bo, "Enter"], [ann, "Control+z"]);
  await expectTexts(bo.page, ["Use", ""]);

  await bo.undoStep();
  await bo.typeText(" M8");

  expect(await bo.readSectionText()).toBe("Use M8");
});

test("the undo of a moved line's Enter is refused while a colleague may be typing there", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar");
  for (const typist of [ann, bo]) await typist.selectText("|50 bar");
  await pressConcurrentKeys([ann, "M"], [bo, "4"]);
  await ann.typeText("8 ");
  await bo.typeText("8");
  await ann.typeText("\n");

  await pressConcurrentKeys([bo, "0"], [ann, "Control+z"]);
  await pressConcurrentKeys([bo, " "], [ann, "x"]);
  await ann.typeText(" ");

  const [line, rest] = (await ann.readSectionText()).split("\n");
  expect(line).toBe("M8 ");
  expect(rest!.split(" ").toSorted()).toEqual(["480", "50", "bar", "x"]);
  expect(await ann.listSides()).toEqual([]);
  await expect(ann.page.getByText("That line break stays for now")).toBeVisible();
});

test("Enter does not double a line before which a colleague is typing", async ({
  openRemoteTypists,
  pressConcurrentKeys,
}) => {
  const [ann, bo] = await openRemoteTypists("50 bar");
  await bo.selectText("|50 bar");
  await bo.typeText("125 ");
  await ann.page.clock.setFixedTime(Date.now() + 2000);
  await ann.selectText("|125 50 bar");
  await ann.typeText(" ");
  await ann.selectText("| 125 50 bar");

  await pressConcurrentKeys([ann, "M"], [bo, "Enter"]);
  await ann.typeText("8");

  expect(await ann.readSectionText()).toBe("M8 125 \n50 bar");
  expect(await ann.listSides()).toEqual([]);
});

test("Enter after a hidden word does not divide a colleague's number", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Mo bolt 8");
  await bo.selectText("|Mo bolt 8");
  await bo.typeText("M12500 ");
  await ann.selectText("|M12500 Mo bolt 8");
  await ann.typeText("Use");
  await expectTexts(ann.page, ["M12500 Mo bolt 8"]);

  await ann.typeText(" \n");

  const words = (await ann.readSectionText()).split(/\s+/);
  expect(words.toSorted()).toEqual(["8", "M12500", "Mo", "Use", "bolt"]);
  expect(await ann.listSides()).toEqual([]);
});
