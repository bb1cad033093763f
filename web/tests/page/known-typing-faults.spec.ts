/** A known issue of two typists at one paragraph's start, and what it must leave recoverable. */
import { SKIPPED_UNDO_NOTICE } from "../../src/common/page-contract";
import { expect } from "../support/fixtures";
import { test as base, type Typist } from "./two-typists";

const test = base.extend<{ typistAfterUndo: Typist }>({
  // Bo types before Ann's unfinished number. Her skipped undo stores their conflict before his space.
  typistAfterUndo: async ({ openRemoteTypists, pressConcurrentKeys }, use) => {
    const [ann, bo] = await openRemoteTypists("bar");
    await ann.selectText("|bar");
    await ann.typeText("12");
    await bo.page.clock.setFixedTime(Date.now() + 2000);
    await bo.selectText("|12bar");
    await pressConcurrentKeys([ann, "5"], [bo, "M"]);
    await ann.typeText(" ");
    await bo.typeText("8");
    await ann.undoStep();
    await expect(ann.page.getByText(SKIPPED_UNDO_NOTICE.message)).toBeVisible();
    await bo.typeText(" ");
    await use(bo);
  },
});

test("a word that a skipped undo leaves unfinished is whole in a listed side", async ({
  typistAfterUndo,
}) => {
  expect((await typistAfterUndo.listSides()).toSorted()).toEqual(["125 bar", "M8 12bar"]);
});

test("a skipped undo shows no unfinished word", async ({ typistAfterUndo }) => {
  const text = await typistAfterUndo.readSectionText();

  test.fail();
  expect(["M8 bar", "M8 125 bar"]).toContain(text);
});
