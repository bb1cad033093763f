/** Undo and Enter while two users type in one paragraph, with a fixed order of their keys. */
import type { Page, Route } from "@playwright/test";
import { expect, waitUntilSaved } from "../support/fixtures";
import { OpenSection, test as base } from "./open-section";
import { createParagraph, expectTexts, readTexts } from "./support";

class Typist extends OpenSection {
  constructor(
    page: Page,
    private readonly colleaguePage: Page,
    { peer, id }: OpenSection,
  ) {
    super(page, peer, id);
  }

  /** Types `text`. Each key is saved and shown on both pages before the next. */
  async typeText(text: string): Promise<void> {
    for (const key of text) {
      await this.page.keyboard.type(key);
      await this.waitUntilSynchronized();
    }
  }

  /** Types `text`, and holds the request of its first key until the returned function is called. */
  async typeDelayedText(text: string): Promise<() => Promise<void>> {
    let holdRequest!: (route: Route) => void;
    const heldRequest = new Promise<Route>((resolve) => (holdRequest = resolve));
    await this.page.route("**/edits", holdRequest, { times: 1 });
    await this.page.keyboard.type(text.slice(0, 1));
    const route = await heldRequest;
    await this.page.keyboard.type(text.slice(1));
    return async () => {
      await route.continue();
      await waitUntilSaved(this.page);
    };
  }

  async waitUntilSynchronized(): Promise<void> {
    await waitUntilSaved(this.page);
    await expect
      .poll(() => readTexts(this.colleaguePage), { intervals: [20] })
      .toEqual(await readTexts(this.page));
  }

  async readSectionText(): Promise<string> {
    await this.waitUntilSynchronized();
    return (await readTexts(this.page)).join("\n");
  }
}

const test = base.extend<{ openTypists: (text: string) => Promise<[Typist, Typist]> }>({
  openTypists: ({ openSection, openEditor }, use) =>
    use(async (text) => {
      const section = await openSection(createParagraph(text));
      const [first, second] = [section.page, await openEditor(section.peer, "Bo", section.id)];
      await expectTexts(second, [text]);
      for (const page of [first, second]) await page.clock.setFixedTime(Date.now());
      return [new Typist(first, second, section), new Typist(second, first, section)];
    }),
});

test("a skipped undo does not move the caret", async ({ openTypists }) => {
  const [ann, bo] = await openTypists("Set valve 2 to  bar");
  await bo.selectText("Set valve 2 to  bar|");
  await ann.selectText("Set valve 2 to | bar");
  await ann.page.keyboard.insertText("125");
  await ann.waitUntilSynchronized();
  await bo.typeText(" now");

  await ann.undoStep();
  await expectTexts(ann.page, ["Set valve 2 to 125 bar now"]);
  await ann.typeText(" or 130");

  await ann.expectExport("para:Set valve 2 to 125 or 130 bar now");
});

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

  test.fail();
  expect(await bo.readSectionText()).toContain(" 1250 ");
});

test("a typed number can be undone after a colleague types in its sentence", async ({
  openTypists,
}) => {
  const [ann, bo] = await openTypists("Set to  bar");
  await bo.selectText("Set to  bar|");
  await ann.selectText("Set to | bar");
  await ann.typeText("125");
  await bo.typeText(" now");

  await ann.undoStep();

  test.fail();
  await ann.expectExport("para:Set to  bar now");
});

test("keys that are queued while a colleague undoes a split are saved", async ({ openTypists }) => {
  const [ann, bo] = await openTypists("Stop. Fit part");
  await ann.selectText("Stop. Fit part|");
  await bo.selectText("Stop. |Fit part");
  await ann.typeText(" 12");
  await bo.typeText("\n");
  await ann.typeText("34");
  const releaseRequest = await ann.typeDelayedText("56");

  await bo.undoStep();
  await releaseRequest();
  await ann.typeText("7");

  test.fail();
  expect(await ann.readSectionText()).toContain("Fit part 1234567");
});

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
