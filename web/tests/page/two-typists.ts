/** A fixture for two users who type in one paragraph, with a fixed order of their keys. */
import type { Page, Route } from "@playwright/test";
import { expect, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { SlowLink } from "../support/slow-link";
import { OpenSection, test as base } from "./open-section";
import { createManual, createParagraph, expectTexts, readTexts } from "./support";

export class Typist extends OpenSection {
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

  /** Returns the value of each side of each listed conflict. */
  async listSides(): Promise<string[]> {
    await this.waitUntilSynchronized();
    const { items } = await this.peer.api.requestJson<{ items: { sides: { value: string }[] }[] }>(
      "GET",
      "/conflicts",
    );
    return items.flatMap(({ sides }) => sides.map(({ value }) => value));
  }

  async readSectionText(): Promise<string> {
    await this.waitUntilSynchronized();
    return (await readTexts(this.page)).join("\n");
  }
}

async function createTypists(first: OpenSection, second: OpenSection): Promise<[Typist, Typist]> {
  for (const { page } of [first, second]) await page.clock.setFixedTime(Date.now());
  return [new Typist(first.page, second.page, first), new Typist(second.page, first.page, second)];
}

export const test = base.extend<{
  /** Both use one peer. */
  openTypists: (text: string) => Promise<[Typist, Typist]>;
  /** Each uses a peer of their own. */
  openRemoteTypists: (...texts: string[]) => Promise<[Typist, Typist]>;
  /** The links to those peers. */
  typistLinks: SlowLink[];
  /** Presses each key in turn, so that no peer has another's key before it saves its own. */
  pressConcurrentKeys: (...presses: [Typist, key: string][]) => Promise<void>;
}>({
  // eslint-disable-next-line no-empty-pattern -- Playwright requires a destructuring pattern.
  typistLinks: ({}, use) => use([new SlowLink(), new SlowLink()]),
  pressConcurrentKeys: ({ typistLinks }, use) =>
    use(async (...presses) => {
      const resumeCallbacks = typistLinks.map((link) => link.pauseDelivery());
      for (const [{ page }, key] of presses) {
        await page.keyboard.press(key);
        await waitUntilSaved(page);
      }
      for (const resumeDelivery of resumeCallbacks) resumeDelivery();
      await waitForConvergence(...presses.map(([{ peer }]) => peer));
    }),
  openTypists: ({ openSection, openEditor }, use) =>
    use(async (text) => {
      const section = await openSection(createParagraph(text));
      const page = await openEditor(section.peer, "Bo", section.id);
      await expectTexts(page, [text]);
      return createTypists(section, new OpenSection(page, section.peer, section.id));
    }),
  openRemoteTypists: ({ startPeers, openEditor, typistLinks }, use) =>
    use(async (...texts) => {
      const peers = await startPeers(createManual(...texts.map(createParagraph)), 2, typistLinks);
      const id = await peers[0].findNodeId("Pumps");
      const openPage = async (peer: TestPeer, name: string) => {
        const page = await openEditor(peer, name, id);
        await expectTexts(page, texts);
        return new OpenSection(page, peer, id);
      };
      return createTypists(await openPage(peers[0], "Ann"), await openPage(peers[1], "Bo"));
    }),
});
