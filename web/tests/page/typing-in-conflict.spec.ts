/** Key sequences of two users that conflict, or could. Every word stays whole, shown or in a side. */
import { SKIPPED_UNDO_NOTICE } from "../../src/common/page-contract";
import { expect, waitForConvergence } from "../support/fixtures";
import { editConcurrently } from "../support/shell";
import { BurstSchedule } from "./burst-schedule";
import { expectTexts } from "./support";
import { test, type Typist } from "./two-typists";

/**
 * A step is a user's initial, a colon, and a text with "|" at the caret or around the selection, a
 * key in angle brackets, or keys to type. "pause" ends both bursts.
 */
interface Scenario {
  texts: string[];
  steps: string[];
  /** The words that must be shown or in a side. */
  words: string;
  /** The further words that may be, because a user saw them whole. */
  oldWords?: string;
  expected: MergeResult;
  /** The result if B has the lower device id, where that differs. */
  swappedExpected?: MergeResult;
  /** A side that a known fault lists, so that the sides are expected to be wrong. */
  wrongSide?: string;
}

interface MergeResult {
  paragraphs: string[];
  /** The sides of all conflicts, in the listed order. U+2029 is a paragraph break. */
  sides: string[];
}

const SCENARIOS: Record<string, Scenario> = {
  "a caret key precedes the correction of a number that a colleague has changed": {
    texts: ["Set 40 Nm."],
    steps: [
      "A:Set |40| Nm.",
      "B:Set |40| Nm.",
      "A:1280",
      "B:975",
      "B:<End>",
      "A:<ArrowLeft>",
      "A:<Backspace>",
      "A:5",
    ],
    words: "Set 1250 975 Nm.",
    expected: { paragraphs: ["Set 1250 Nm."], sides: ["Set 1250 Nm.", "Set 975 Nm."] },
  },
  "a selection replaces a number whose change is deferred behind another": {
    texts: ["Dry 40", "Oiled 30"],
    steps: [
      "A:Dry |40|",
      "B:|Dry 40",
      "B:Use ",
      "B:Oiled |30|",
      "B:42",
      "B:<Home>",
      "A:Oiled |30|",
      "A:35",
    ],
    words: "Use Dry 40 Oiled 35 42",
    expected: { paragraphs: ["Use Dry 40", "Oiled 35"], sides: ["Oiled 35", "Oiled 42"] },
  },
  "End and Backspace precede a colleague's deferred number": {
    texts: ["Fit it.."],
    steps: [
      "A:|Fit it..",
      "B:Fit it..|",
      "A:Now ",
      "B: Set 125",
      "B:<Home>",
      "A:<End>",
      "A:<Backspace>",
    ],
    words: "Now Fit it. it.. Set 125",
    expected: { paragraphs: ["Fit it.. Set 125"], sides: ["Fit it.. Set 125", "Now Fit it."] },
  },
  "a word crosses a join": {
    texts: ["Use", "50 bolts"],
    steps: ["A:Use|", "B:|50 bolts", "A: M", "B:<Backspace>", "A:12", "B: "],
    words: "Use M12 50 bolts",
    expected: { paragraphs: ["Use M12 50 bolts"], sides: [] },
  },
  "Home and Backspace follow a word that conflicts": {
    texts: ["open valve 2"],
    steps: [
      "A:|open valve 2",
      "B:open valve |2|",
      "A:N",
      "B:3",
      "A:ow ",
      "A:<Home>",
      "A:<Backspace>",
    ],
    words: "Now open valve 2 3",
    expected: { paragraphs: ["open valve 3"], sides: ["open valve 3", "Now open valve 2"] },
  },
  "one of two values is undone and retyped": {
    texts: ["Set to "],
    steps: ["A:Set to |", "B:Set to |", "A:125", "B:480 ", "A:<Control+z>", "A:130"],
    words: "Set to 130 480",
    expected: { paragraphs: ["Set to 130"], sides: ["Set to 130", "Set to 480 "] },
  },
  "a word precedes an unfinished number": {
    texts: ["bar"],
    steps: ["A:|bar", "B:|bar", "A:125", "B:M", "A: ", "B:8", "A:<Control+z>", "B: "],
    words: "M8 bar",
    oldWords: "125",
    expected: { paragraphs: ["M8 bar"], sides: [] },
  },
  "End follows a number before which a colleague types": {
    texts: [""],
    steps: ["A:|", "B:|", "A:125", "B:M", "A:<End>", "B:8 ", "A: Nm"],
    words: "M8 125 Nm",
    expected: { paragraphs: ["125 Nm"], sides: ["125 Nm", "M8 "] },
  },
  "a correction crosses an Enter": {
    texts: ["50 bar"],
    steps: ["A:|50 bar", "B:|50 bar", "B:125", "A:4", "B:\n", "A:7", "A:<Backspace>", "A:8 "],
    words: "125 48 50 bar",
    expected: { paragraphs: ["125", "50 bar"], sides: ["125\u202950 bar", "48 50 bar"] },
    swappedExpected: { paragraphs: ["125", "48 50 bar"], sides: [] },
  },
  "a correction crosses the undo of an Enter": {
    texts: ["50 bar"],
    steps: [
      "B:|50 bar",
      "B:125 ",
      "pause",
      "A:|125 50 bar",
      "A:4",
      "B:\n",
      "A:7",
      "B:<Control+z>",
      "A:<Backspace>",
      "A:8 ",
    ],
    words: "125 48 50 bar",
    expected: { paragraphs: ["48 125 50 bar"], sides: [] },
  },
  "arrow keys precede a colleague's number": {
    texts: ["50 bar"],
    steps: [
      "A:|50 bar",
      "B:|50 bar",
      "A:M8 ",
      "B:48000",
      "A:<ArrowLeft>",
      "A:<ArrowRight>",
      "A:12 ",
      "B: ",
    ],
    words: "M8 12 48000 50 bar",
    expected: { paragraphs: ["48000 50 bar"], sides: ["48000 50 bar", "M8 12 50 bar"] },
  },
  "one of two lines is undone": {
    texts: ["50 bar"],
    steps: [
      "A:|50 bar",
      "B:|50 bar",
      "A:M8 ",
      "B:48",
      "A:\n",
      "B: \n",
      "pause",
      "A:<Control+z>",
      "A:x ",
    ],
    words: "M8 48 50 bar x",
    expected: { paragraphs: ["M8 ", "x 48 ", "50 bar"], sides: [] },
    swappedExpected: { paragraphs: ["48 ", "M8 x 50 bar"], sides: [] },
  },
  "an Enter is undone beside an unfinished number": {
    texts: ["50 bar"],
    steps: [
      "A:|50 bar",
      "B:|50 bar",
      "A:M8 ",
      "B:48",
      "A:\n",
      "B:0",
      "A:<Control+z>",
      "B: ",
      "A:x ",
    ],
    words: "M8 480 50 bar x",
    expected: { paragraphs: ["M8 x 50 bar"], sides: ["M8 x 50 bar", "480 50 bar"] },
  },
  "a word precedes a line that ends meanwhile": {
    texts: ["50 bar"],
    steps: ["B:|50 bar", "B:125 ", "pause", "A:|125 50 bar", "A:M", "B:\n", "A:8 "],
    words: "M8 125 50 bar",
    expected: { paragraphs: ["M8 125 ", "50 bar"], sides: [] },
  },
  "a line precedes a colleague's number": {
    texts: ["Mo bolt 8"],
    steps: ["B:|Mo bolt 8", "B:M12500 ", "pause", "A:|M12500 Mo bolt 8", "A:Use \n"],
    words: "Use M12500 Mo bolt 8",
    expected: { paragraphs: ["Use ", "M12500 Mo bolt 8"], sides: [] },
  },
  "a word precedes one whose author has typed elsewhere": {
    texts: ["open valve 2"],
    steps: [
      "B:|open valve 2",
      "B:slowly ",
      "B:<End>",
      "B: now",
      "pause",
      "A:|slowly open valve 2 now",
      "A:Then ",
    ],
    words: "Then slowly open valve 2 now",
    expected: { paragraphs: ["Then slowly open valve 2 now"], sides: [] },
  },
  "a word precedes a colleague's after the user's own keys elsewhere": {
    texts: ["open valve 2"],
    steps: [
      "B:|open valve 2",
      "B:slowly ",
      "pause",
      "A:slowly open valve 2|",
      "A: now",
      "pause",
      "A:|slowly open valve 2 now",
      "A:Then ",
    ],
    words: "Then slowly open valve 2 now",
    expected: { paragraphs: ["Then slowly open valve 2 now"], sides: [] },
  },
  "a word precedes an undone Enter": {
    texts: ["open valve 2"],
    steps: [
      "B:|open valve 2",
      "B:slowly \n",
      "B:<Control+z>",
      "B:re",
      "pause",
      "A:|slowly reopen valve 2",
      "A:Then ",
    ],
    words: "Then slowly reopen valve 2",
    expected: { paragraphs: ["Then slowly reopen valve 2"], sides: [] },
  },
  "a word crosses a split at its start": {
    texts: ["Stop. Open."],
    steps: [
      "A:Stop.| Open.",
      "B:Stop.| Open.",
      "A: Y1",
      "B: ",
      "A:1",
      "B:\n",
      "A:3",
      "B:Z114.",
      "A:5",
    ],
    words: "Stop. Y1135 Z114. Open.",
    expected: { paragraphs: ["Stop. Y1135 ", "Z114. Open."], sides: [] },
    swappedExpected: {
      paragraphs: ["Stop. ", "Z114. Open."],
      sides: ["Stop. \u2029Z114. Open.", "Stop. Y1135 Open."],
    },
  },
  "two lines precede one text": {
    texts: ["Open it."],
    steps: [
      "A:|Open it.",
      "B:|Open it.",
      "A:Use 1",
      "B:Fit",
      "A:25 N",
      "B: 48 b",
      "A:m\n",
      "B:olts\n",
    ],
    words: "Use 125 Nm Fit 48 bolts Open it.",
    expected: { paragraphs: ["Use 125 Nm", "Fit 48 bolts", "Open it."], sides: [] },
    swappedExpected: { paragraphs: ["Fit 48 bolts", "Use 125 Nm", "Open it."], sides: [] },
  },
  "two lines precede one word inside a text": {
    texts: ["Stop. 50 bar"],
    steps: ["A:Stop. |50 bar", "B:Stop. |50 bar", "A:Set 125", "B:Use 48", "A:\n", "B:\n"],
    words: "Stop. Set 125 Use 48 50 bar",
    expected: { paragraphs: ["Stop. Set 125", "Use 48", "50 bar"], sides: [] },
    swappedExpected: { paragraphs: ["Stop. Use 48", "Set 125", "50 bar"], sides: [] },
  },
  "a first key crosses an Enter": {
    texts: ["50 bar"],
    steps: ["A:|50 bar", "B:|50 bar", "A:125 Nm", "B:4", "A:\n", "B:8 bolts\n"],
    words: "125 Nm 48 bolts 50 bar",
    expected: { paragraphs: ["125 Nm", "48 bolts", "50 bar"], sides: [] },
    swappedExpected: { paragraphs: ["48 bolts", "125 Nm", "50 bar"], sides: [] },
  },
  "a line and a word surround an older conflict": {
    texts: ["Open the valve and wait"],
    steps: [
      "A:Open the |valve| and wait",
      "B:Open the |valve| and wait",
      "A:A",
      "B:B",
      "pause",
      "A:<Home>",
      "B:<End>",
      "A:Use 1250 bolts ",
      "B: 48",
      "A:\n",
    ],
    words: "Use 1250 bolts Open the A B and wait 48",
    expected: { paragraphs: ["Use 1250 bolts ", "Open the B and wait 48"], sides: ["B", "A"] },
    wrongSide: "Use Open the A and wait",
  },
  "both correct typing errors at the end of one text": {
    texts: ["Go."],
    steps: [
      "A:Go.|",
      "B:Go.|",
      "A: Set 145",
      "B: Wiat",
      "A:<Backspace>",
      "B:<Backspace>",
      "A:<Backspace>",
      "B:<Backspace>",
      "B:<Backspace>",
      "A:25 bar.",
      "B:ait 30 min.",
    ],
    words: "Go. Set 125 bar. Wait 30 min.",
    expected: { paragraphs: ["Go. Set 125 bar. Wait 30 min."], sides: [] },
    swappedExpected: { paragraphs: ["Go. Wait 30 min. Set 125 bar."], sides: [] },
  },
};

async function runStep(
  schedule: BurstSchedule,
  ann: Typist,
  bo: Typist,
  step: string,
): Promise<void> {
  if (step === "pause") return ann.waitUntilSynchronized();
  const [typist, input] = [step.startsWith("A") ? ann : bo, step.slice(2)];
  const parts = input.split("|");
  if (parts.length > 1) {
    const markOffset = (count: number) =>
      `${parts.slice(0, count).join("")}|${parts.slice(count).join("")}`;
    await typist.selectText(markOffset(1), markOffset(parts.length - 1));
    await schedule.waitForDelivery(typist);
  } else if (input.startsWith("<")) {
    await typist.page.keyboard.press(input.slice(1, -1));
    await schedule.waitForDelivery(typist);
  } else {
    for (const key of input) {
      await typist.typeKeys(key);
      if (/\s/.test(key)) await schedule.waitForDelivery(typist);
    }
  }
}

const splitWords = (text: string) => text.split(/\s+/).filter(Boolean);

for (const [name, scenario] of Object.entries(SCENARIOS)) {
  const { texts, steps, words, oldWords = "", wrongSide } = scenario;
  for (const isSwapped of [false, true]) {
    test(`words stay whole if ${name}${isSwapped ? ", with swapped device ids" : ""}`, async ({
      openRemoteTypists,
    }) => {
      const [first, second] = await openRemoteTypists(...texts);
      const [ann, bo] = isSwapped ? [second, first] : [first, second];

      const schedule = await BurstSchedule.create(ann, bo);

      for (const step of steps) await runStep(schedule, ann, bo, step);

      const text = await ann.readSectionText();
      const sides = await ann.listSides();
      const shown = splitWords(text);
      const all = [...shown, ...splitWords(sides.join(" "))];
      const current = all.filter((word) => !splitWords(oldWords).includes(word));
      expect(new Set(current)).toEqual(new Set(splitWords(words)));
      expect(shown).toEqual([...new Set(shown)]);
      const expected = (isSwapped && scenario.swappedExpected) || scenario.expected;
      expect(text.split("\n")).toEqual(expected.paragraphs);
      if (wrongSide) expect(sides, "the known symptom").toContain(wrongSide);
      test.fail(wrongSide !== undefined);
      expect(sides).toEqual(expected.sides);
    });
  }
}

test("a skipped undo selects a number that is the shown side", async ({ openRemoteTypists }) => {
  const [ann, bo] = await openRemoteTypists("Set to ");
  for (const typist of [ann, bo]) await typist.selectText("Set to |");
  await ann.typeKeys("125");
  await bo.typeKeys("480");
  const [author, hiddenText] =
    (await ann.readSectionText()) === "Set to 125" ? [ann, "Set to 480"] : [bo, "Set to 125"];

  await author.undoStep();
  await expect(author.page.getByText(SKIPPED_UNDO_NOTICE.message)).toBeVisible();
  await author.typeText("130");

  expect(await author.listSides()).toEqual(["Set to 130", hiddenText]);
  expect(await author.readSectionText()).toBe("Set to 130");
});

test("the undo of an Enter in a deleted paragraph does not move the caret to the title", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("Use");
  await ann.selectText("Use|");
  await ann.typeText("\n");
  await expectTexts(bo.page, ["Use", ""]);
  await bo.page.locator(".ProseMirror [data-text]").last().click();
  await bo.typeKeys("\n");
  await ann.undoStep();
  await ann.waitUntilSynchronized();

  await bo.undoStep();
  await bo.typeText(" M8");

  expect(await bo.readSectionText()).toBe("Use M8");
});

for (const { word, expectedText, expectedSides } of [
  { word: "Fit", expectedText: "Fit ", expectedSides: [] },
  // A sentence with a digit is one unit, so the removal of "bolts" conflicts.
  { word: "M8", expectedText: "M8 bolts ", expectedSides: ["M8 bolts ", ""] },
]) {
  test(`the undo of typing that revived a paragraph keeps a colleague's "${word}" in it`, async ({
    openRemoteTypists,
  }) => {
    const [ann, bo] = await openRemoteTypists("Use");
    await ann.selectText("Use|");
    await ann.typeText("\n");
    await expectTexts(bo.page, ["Use", ""]);
    await bo.page.locator(".ProseMirror [data-text]").last().click();
    await ann.undoStep();
    await ann.waitUntilSynchronized();
    await bo.typeText("bolts ");
    await ann.selectText("|bolts ");
    await ann.typeKeys(word);

    await bo.undoStep();
    await ann.typeKeys(" ");
    await ann.endBursts();
    await waitForConvergence(ann.peer, bo.peer);

    await ann.expectExport("para:Use", `para:${expectedText}`);
    expect(await ann.listSides()).toEqual(expectedSides);
  });
}

test("a word that is extended before a conflict leaves no part in a hidden side", async ({
  openRemoteTypists,
}) => {
  const [ann, bo] = await openRemoteTypists("");
  const { id: node } = (await ann.peer.exportNodes()).find(({ parent }) => parent === ann.id)!;
  await editConcurrently(ann.peer, bo.peer, async () => {
    await bo.peer.submitEdit("Bo", { op: "text", node, offset: 0, insert: "B10N" });
    await ann.peer.submitEdit("Ann", { op: "text", node, offset: 0, insert: "A11M" });
  });

  await bo.peer.submitEdit("Bo", { op: "text", node, offset: 0, insert: "M " });
  await bo.peer.submitEdit("Bo", { op: "text", node, offset: 1, insert: "8" });

  const sides = await ann.listSides();
  expect(sides).toHaveLength(2);
  expect(splitWords(sides.join(" "))).not.toContain("M");
});
