/** Delays that expose races between the user's input, replies and events. */
import type { BrowserContext, Page, Route } from "@playwright/test";

const MAX_DELAY_MILLIS = Number(process.env.KEEL_MAX_DELAY_MILLIS ?? 0);

/** Delays each request, reply and chunk of events by up to KEEL_MAX_DELAY_MILLIS, if that is set. */
export async function injectDelays(context: BrowserContext): Promise<void> {
  if (MAX_DELAY_MILLIS === 0) return;
  await context.addInitScript((maxDelayMillis) => {
    // Keeps the real timer when a test installs a fake clock.
    const [fetch, setTimeout] = [window.fetch.bind(window), window.setTimeout.bind(window)];
    const sleepRandomly = () =>
      new Promise((resolve) => setTimeout(resolve, Math.random() ** 4 * maxDelayMillis));
    window.fetch = async (input, options) => {
      // A page that is closing runs no more timers.
      if (!options?.keepalive) await sleepRandomly();
      const response = await fetch(input, options);
      const delayChunks = new TransformStream<Uint8Array, Uint8Array>({
        transform: (chunk, controller) => sleepRandomly().then(() => controller.enqueue(chunk)),
      });
      return new Response(response.body?.pipeThrough(delayChunks), response);
    };
  }, MAX_DELAY_MILLIS);
}

/**
 * Holds back the peer's replies to `url` that contain `text`, until `release` is called. `held`
 * resolves with the first of them.
 */
export async function holdReplies(page: Page, url: string, text: string) {
  let [release, reportHeld] = [() => {}, () => {}];
  const released = new Promise<void>((resolve) => (release = resolve));
  const held = new Promise<void>((resolve) => (reportHeld = resolve));
  const forwardReply = async (route: Route) => {
    const response = await route.fetch();
    if ((await response.text()).includes(text)) {
      reportHeld();
      await released;
    }
    await route.fulfill({ response });
  };
  // A request that is pending when the test ends fails.
  await page.route(url, (route) => forwardReply(route).catch(() => {}));
  return { held, release };
}

/** Fails the requests to `url` as a stopped peer does, until `release` is called. `failed` resolves with the first. */
export async function failRequests(target: Page | BrowserContext, url: string) {
  let [isReleased, reportFailure] = [false, () => {}];
  const failed = new Promise<void>((resolve) => (reportFailure = resolve));
  await target.route(url, (route) => {
    if (isReleased) return route.fallback();
    reportFailure();
    return route.abort();
  });
  return { failed, release: () => void (isReleased = true) };
}
