/** Makes the order of two typists' keys alone decide which edits their peers merge, and when. */
import type { Page, Request, Route } from "@playwright/test";
import { expect, waitUntilSaved } from "../support/fixtures";
import type { Typist } from "./two-typists";

const isRenewal = (request: Request) => request.postData()?.includes('"idleMillis"') ?? false;

/** The pages' clocks are fixed, but a peer measures the age of a deferred edit by its own. */
export async function resetDeferralAge(route: Route): Promise<void> {
  const response = await route.fetch();
  const body = (await response.text()).replace(/"waitingMillis":\d+/, '"waitingMillis":0');
  await route.fulfill({ response, body });
}

export class BurstSchedule {
  private readonly pagesInWord = new Set<Page>();

  private constructor(private readonly typists: Typist[]) {}

  /** Both pages are shared afterwards, so each caret movement holds its text at once. */
  static async create(first: Typist, second: Typist): Promise<BurstSchedule> {
    const schedule = new BurstSchedule([first, second]);
    for (const typist of schedule.typists) {
      const { page } = typist;
      // A request that is pending when the test ends fails.
      await page.route("**/bursts/*", (route) => resetDeferralAge(route).catch(() => {}));
      page.on("request", (request) => {
        const word = request.headers()["keel-word"];
        const endsBurst =
          request.method() === "DELETE" || request.postData()?.includes('"replaces"');
        if (word === "unfinished") schedule.pagesInWord.add(page);
        else if (word || endsBurst) schedule.pagesInWord.delete(page);
      });
      await typist.selectText("Pumps|");
    }
    await first.waitForCarets();
    return schedule;
  }

  /** Waits until the burst of `typist` has started, and the colleague has its finished words. */
  async waitForDelivery(typist: Typist): Promise<void> {
    const colleague = this.typists.find((other) => other !== typist)!;
    await waitUntilSaved(typist.page);
    await typist.page.waitForRequest(isRenewal);
    if (this.pagesInWord.has(typist.page)) return;
    await expect(async () => {
      const { unsentEditCount } = await typist.peer.api.getStatus();
      const { pendingEditCount } = await colleague.peer.api.getStatus();
      const notice = await colleague.page.getByTestId("page-wait").textContent();
      expect([pendingEditCount, notice !== ""]).toEqual([unsentEditCount, unsentEditCount > 0]);
    }).toPass({ intervals: [20], timeout: 30_000 });
  }
}
