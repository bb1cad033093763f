/** Enter while two users type in one paragraph, with a fixed order of their keys. */
import { expect } from "../support/fixtures";
import { readTexts } from "./support";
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

    test.fail();
    expect((await readTexts(ann.page)).sort()).toEqual([initialText, annText, boText].sort());
  });
}
