/** A fixture for two users who type in one paragraph, with a fixed order of their keys. */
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

export const test = base.extend<{ openTypists: (text: string) => Promise<[Typist, Typist]> }>({
  openTypists: ({ openSection, openEditor }, use) =>
    use(async (text) => {
      const section = await openSection(createParagraph(text));
      const [first, second] = [section.page, await openEditor(section.peer, "Bo", section.id)];
      await expectTexts(second, [text]);
      for (const page of [first, second]) await page.clock.setFixedTime(Date.now());
      return [new Typist(first, second, section), new Typist(second, first, section)];
    }),
});
