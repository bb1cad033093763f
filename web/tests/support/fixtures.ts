import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { test as base, expect, type BrowserContext, type Page } from "@playwright/test";
import type { NewNode, NodeId } from "../../src/api/types";
import { injectDelays } from "./delays";
import { runKeel, TestPeer } from "./peer";
import type { SlowLink } from "./slow-link";

export { expect };

/** The file that `keel demo` imports. */
export const DEMO_MANUAL = join(
  import.meta.dirname,
  "../../../cli/src/main/resources/keel/cli/demo-manual.jsonl",
);

interface Fixtures {
  /** Starts connected peers on `manual`, a tree or a file to import, behind `links` if given. */
  startPeers: (
    manual: NewNode | string,
    peerCount?: number,
    links?: SlowLink[],
  ) => Promise<[TestPeer, TestPeer, ...TestPeer[]]>;
  /**
   * Opens the editor of `peer` in a new browser profile, as the user `name` (null: a first visit).
   * Resolves once it receives events. An uncaught error or a violation of the
   * Content-Security-Policy fails the test.
   */
  openEditor: (peer: TestPeer, name: string | null, node?: NodeId) => Promise<Page>;
}

function formatJsonLines(root: NewNode): string {
  const lines: string[] = [];
  const addNode = ({ children = [], ...fields }: NewNode, parent: number | null) => {
    const key = lines.length;
    lines.push(JSON.stringify({ key, parent, ...fields }));
    children.forEach((child) => addNode(child, key));
  };
  addNode(root, null);
  return lines.join("\n");
}

/** As the timeout of `expect`. */
const CONVERGENCE_TIMEOUT_MILLIS = 30_000;

/**
 * Waits until `peers` hold the same edits. It avoids `expect`, each call of which makes Playwright
 * search all earlier steps of the test.
 */
export async function waitForConvergence(...peers: TestPeer[]): Promise<void> {
  const endMillis = performance.now() + CONVERGENCE_TIMEOUT_MILLIS;
  for (let delayMillis = 5; ; delayMillis = Math.min(50, 2 * delayMillis)) {
    const statuses = await Promise.all(peers.map((peer) => peer.api.getStatus()));
    const versions = statuses.map((status) => status.version);
    if (new Set(versions).size === 1) return;
    if (performance.now() > endMillis)
      throw new Error(`The peers have the versions ${versions.join(", ")}, expected equal ones.`);
    await sleep(delayMillis);
  }
}

/** Waits until the editor shows that everything is saved. */
export async function waitUntilSaved(page: Page): Promise<void> {
  await expect(page.getByTestId("save-state")).toHaveAttribute("data-state", "saved");
}

export const test = base.extend<Fixtures>({
  // eslint-disable-next-line no-empty-pattern -- Playwright requires a destructuring pattern.
  startPeers: async ({}, use) => {
    const directory = await mkdtemp(join(tmpdir(), "keel-editor-"));
    const peers: TestPeer[] = [];
    const openLinks: SlowLink[] = [];
    await use(async (manual, peerCount = 2, links = []) => {
      openLinks.push(...links);
      const startPeer = async (index: number, ...args: string[]) => {
        const link = links[index];
        if (link) args.push("--advertise", await link.listen());
        const peer = (peers[index] = new TestPeer(join(directory, `peer-${index}`), args));
        await peer.start();
        if (link) link.target = peer.endpoint.listen;
        return peer;
      };
      const file = typeof manual === "string" ? manual : join(directory, "manual.jsonl");
      if (typeof manual !== "string") await writeFile(file, formatJsonLines(manual));
      const keyArguments = ["--admin-key", join(directory, "admin.key")];
      await runKeel("init", "--data", join(directory, "peer-0"), "--import", file, ...keyArguments);
      const first = await startPeer(0);
      const { invitation } = await first.api.requestJson<{ invitation: string }>(
        "GET",
        "/invitation",
      );
      const joinManual = (_: unknown, index: number) => startPeer(index + 1, "--join", invitation);
      await Promise.all(Array.from({ length: peerCount - 1 }, joinManual));
      return peers as [TestPeer, TestPeer, ...TestPeer[]];
    });
    await Promise.all(peers.map((peer) => peer.kill()));
    for (const link of openLinks) link.close();
    await rm(directory, { recursive: true });
  },

  openEditor: async ({ browser, browserName }, use) => {
    const contexts: BrowserContext[] = [];
    const errors: string[] = [];
    await use(async (peer, name, node) => {
      const context = await browser.newContext({
        // Firefox has no such permissions.
        permissions: browserName === "chromium" ? ["clipboard-read", "clipboard-write"] : [],
      });
      contexts.push(context);
      await injectDelays(context);
      context.on("weberror", (error) => errors.push(error.error().stack ?? error.error().message));
      context.on("console", (message) => {
        if (message.text().includes("Content Security Policy")) errors.push(message.text());
      });
      if (name !== null) {
        await context.addInitScript((value) => {
          if (location.protocol === "http:") localStorage["keel.name"] ??= value;
        }, name);
      }
      const page = await context.newPage();
      await Promise.all([
        page.waitForResponse("**/api/v1/events?*"),
        page.goto(peer.endpoint.editorUrl + (node ? `&node=${node}` : "")),
      ]);
      return page;
    });
    await Promise.all(contexts.map((context) => context.close()));
    expect(errors).toEqual([]);
  },
});
