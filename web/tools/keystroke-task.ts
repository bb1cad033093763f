/** Keystroke to paint on a large manual under load. docs/editor-speed.md has the results. */
import { setTimeout as sleep } from "node:timers/promises";
import type { Locator, Page } from "@playwright/test";
import { getText, placeCaret } from "../tests/page/support";
import { expect, waitUntilSaved } from "../tests/support/fixtures";
import { printSummary, startLoad, test } from "./measurement";

const CHARACTER_COUNT = 234;
/** A fast typist: 120 words a minute, at uneven intervals. */
const MIN_KEY_INTERVAL_MILLIS = 50;
const MAX_KEY_INTERVAL_MILLIS = 150;

/**
 * Times each key from its event's timestamp to the first task after the frame that shows it.
 * `own` leaves out the idle time between the end of the key's task and the start of that frame.
 */
async function measureTyping(name: string, page: Page, field: Locator): Promise<void> {
  const handle = await page.evaluateHandle(() => {
    const samples: Record<"total" | "own" | "queue" | "handling" | "frame", number>[] = [];
    addEventListener(
      "keydown",
      ({ timeStamp }) => {
        const startMillis = performance.now();
        let handledMillis = 0;
        let frameMillis = 0;
        // This listener is the first, so its callback precedes the editor's work in the frame.
        requestAnimationFrame(() => (frameMillis = performance.now()));
        const recordFrame = () => {
          const { port1, port2 } = new MessageChannel();
          port1.onmessage = () => {
            const endMillis = performance.now();
            const total = endMillis - timeStamp;
            const [queue, handling] = [startMillis - timeStamp, handledMillis - startMillis];
            const frame = endMillis - frameMillis;
            samples.push({ total, own: queue + handling + frame, queue, handling, frame });
          };
          port2.postMessage(null);
        };
        // The editor's own observer was created earlier, and so is called first.
        const observer = new MutationObserver(() => {
          observer.disconnect();
          handledMillis = performance.now();
          requestAnimationFrame(recordFrame);
        });
        observer.observe(document.activeElement!, {
          characterData: true,
          childList: true,
          subtree: true,
        });
      },
      { capture: true },
    );
    return samples;
  });
  const text = "check the seal ".repeat(CHARACTER_COUNT).slice(0, CHARACTER_COUNT);
  let state = 1;
  // Each seventh character is first typed wrongly and deleted.
  const keys = [...text].flatMap((key, index) => (index % 7 === 6 ? ["x", "Backspace", key] : key));
  for (const key of keys) {
    state = (state * 48271) % 2147483647;
    const extraMillis = state % (MAX_KEY_INTERVAL_MILLIS - MIN_KEY_INTERVAL_MILLIS);
    await Promise.all([page.keyboard.press(key), sleep(MIN_KEY_INTERVAL_MILLIS + extraMillis)]);
  }
  await expect(field).toContainText(text);
  await expect.poll(() => handle.jsonValue()).toHaveLength(keys.length);
  const samples = await handle.jsonValue();
  for (const part of ["total", "own", "queue", "handling", "frame"] as const) {
    printSummary(
      `${name}, ${part}`,
      samples.map((sample) => sample[part]),
    );
  }
}

/** Loads the present elements and styles as a new page, which leaves only the browser's own work. */
async function replaceWithStaticCopy(page: Page): Promise<void> {
  const rules = await page.evaluate(() =>
    [...document.styleSheets].flatMap((sheet) => [...sheet.cssRules].map((rule) => rule.cssText)),
  );
  const body = await page.locator("body").innerHTML();
  await page.goto("about:blank");
  await page.setContent(`<!doctype html><style>${rules.join("")}</style><body>${body}`);
}

test("keystroke to paint on an empty page", async ({ page, largeManual }) => {
  const stopLoad = startLoad(largeManual);
  for (const hasCounter of [false, true]) {
    await page.goto("about:blank");
    await page.setContent("<p contenteditable></p><div></div>");
    await page.locator("p").focus();
    // The counter changes as often as the editor shows others' edits.
    if (hasCounter) {
      await page.locator("div").evaluate((counter) => {
        setInterval(() => (counter.textContent = String(Date.now())), 80);
      });
    }
    await measureTyping(hasCounter ? "with a counter" : "empty page", page, page.locator("p"));
  }
  await stopLoad();
});

test("keystroke to paint in the editor", async ({ largeManual, openEditor }) => {
  const { local, paragraphs, getFirstCell } = largeManual;
  const siblings = paragraphs.filter(({ parent }) => parent === paragraphs[0]!.parent);
  const cases = {
    section: siblings.map(({ id }) => id),
    "20,000-row table": [10_000, 9996, 9998, 10_002, 10_004].map(getFirstCell),
  };
  for (const [name, [node, ...nearby]] of Object.entries(cases)) {
    const stopLoad = startLoad(largeManual, nearby);
    const page = await openEditor(local, "Ann", node);
    await placeCaret(page, node!);
    const initialText = await getText(page, node!).textContent();
    await measureTyping(name, page, getText(page, node!));
    await waitUntilSaved(page);
    await replaceWithStaticCopy(page);
    await getText(page, node!).evaluate((field, text) => (field.textContent = text), initialText);
    await placeCaret(page, node!);
    await measureTyping(`${name}, without scripts`, page, getText(page, node!));
    console.log(`${name}: the load was ${await stopLoad()} edits/s`);
    await page.close();
  }
});
