/** A fixture for two users who type in one paragraph, with a fixed order of their keys. */
import type { Page, Route } from "@playwright/test";
import { expect, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { OpenSection, test as base } from "./open-section";
import { sortByDeviceId } from "./device-order";
import {
  advanceClock,
  PAUSE_MILLIS,
  createManual,
  createParagraph,
  expectTexts,
  readTexts,
} from "./support";

export class Typist extends OpenSection {
  constructor(
    page: Page,
    private readonly colleaguePage: Page,
    private readonly peers: TestPeer[],
    { peer, id }: OpenSection,
  ) {
    super(page, peer, id);
  }

  /** Types `text`. Both users then pause until both pages show it. */
  async typeText(text: string): Promise<void> {
    await this.typeKeys(text);
    await this.waitUntilSynchronized();
  }

  /** Types `text` and does not pause, so the burst goes on. Each key is saved before the next. */
  async typeKeys(text: string): Promise<void> {
    for (const key of text) {
      await this.page.keyboard.type(key);
      await waitUntilSaved(this.page);
    }
  }

  /** Waits until each page shows the other's caret, so that the next key waits for a burst. */
  async waitForCarets(): Promise<void> {
    for (const page of [this.page, this.colleaguePage]) {
      await expect(page.locator(".page-remote-caret")).toBeVisible();
    }
  }

  /** Ends the bursts of both users, so that their peers exchange all edits. */
  async endBursts(): Promise<void> {
    for (const page of [this.page, this.colleaguePage]) await advanceClock(page, PAUSE_MILLIS);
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
    await this.endBursts();
    await waitForConvergence(...this.peers);
    await expect(async () => {
      const nodes = (await this.peer.exportNodes()).filter(({ parent }) => parent === this.id);
      // A deleted paragraph stays on a page while it holds the caret.
      for (const page of [this.page, this.colleaguePage]) {
        expect((await readTexts(page)).filter(Boolean)).toEqual(
          nodes.map(({ text }) => text).filter(Boolean),
        );
      }
    }).toPass({ intervals: [20], timeout: 30_000 });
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
  const peers = [first.peer, second.peer];
  return [
    new Typist(first.page, second.page, peers, first),
    new Typist(second.page, first.page, peers, second),
  ];
}

export const test = base.extend<{
  /** Both use one peer. */
  openTypists: (text: string) => Promise<[Typist, Typist]>;
  /** Each uses a peer of their own. The first has the lower device id. */
  openRemoteTypists: (...texts: string[]) => Promise<[Typist, Typist]>;
}>({
  openTypists: ({ openSection, openEditor }, use) =>
    use(async (text) => {
      const section = await openSection(createParagraph(text));
      const page = await openEditor(section.peer, "Bo", section.id);
      await expectTexts(page, [text]);
      return createTypists(section, new OpenSection(page, section.peer, section.id));
    }),
  openRemoteTypists: ({ startPeers, openEditor }, use) =>
    use(async (...texts) => {
      const peers = await sortByDeviceId(
        await startPeers(createManual(...texts.map(createParagraph))),
      );
      const id = await peers[0].findNodeId("Pumps");
      const openPage = async (peer: TestPeer, name: string) => {
        const page = await openEditor(peer, name, id);
        await expectTexts(page, texts);
        return new OpenSection(page, peer, id);
      };
      return createTypists(await openPage(peers[0], "Ann"), await openPage(peers[1], "Bo"));
    }),
});
