/**
 * Two typists on connected peers work in each other's paragraphs. The seed decides the keys, which
 * of them cross on the link, and which precede the reply to an earlier key. Each step waits for its
 * effects and sets the pages' clocks, so the machine's load does not change the order of events.
 */
import type { Page } from "@playwright/test";
import { sleep } from "../../src/api/scheduling";
import { expect, test, waitForConvergence } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { listSeeds, Random } from "../support/random";
import { SlowLink } from "../support/slow-link";
import { sortBySiteId } from "./site-order";
import { createManual, createParagraph, placeCaret, readTexts } from "./support";
import { Typist } from "./typist";

const KEY_INTERVAL_MILLIS = 200;
const MIN_INPUT_COUNT = 60;
/** With KEEL_REAL_TIME=1 no step waits for its effects, so a seed does not determine the run. */
const IS_REAL_TIME = process.env.KEEL_REAL_TIME === "1";
/** The seed selects the typist with the lower site id. KEEL_SWAP_SITES=1 selects the other one. */
const SWAPS_SITES = process.env.KEEL_SWAP_SITES === "1";

async function listParagraphs(peer: TestPeer, section: string) {
  return (await peer.exportNodes()).filter(({ parent }) => parent === section);
}

/** Ignores empty paragraphs, as a deleted one stays on the page while it holds the caret. */
async function waitUntilPageEqualsPeer(
  page: Page,
  peer: TestPeer,
  section: string,
  trace: readonly string[],
) {
  await expect(async () => {
    expect(await page.getByTestId("save-state").getAttribute("data-state")).toBe("saved");
    const expected = (await listParagraphs(peer, section)).map(({ text }) => text);
    const texts = await readTexts(page);
    expect(texts.filter(Boolean), trace.join("\n")).toEqual(expected.filter(Boolean));
  }).toPass({ intervals: [40], timeout: 30_000 });
}

/** Returns whether `word` is inside one of `fragments`, or its start and its rest are in two. */
function hasAllParts(fragments: readonly string[], word: string): boolean {
  const hasPart = (part: string) => fragments.some((fragment) => fragment.includes(part));
  return [...word].some((_, index) => hasPart(word.slice(0, index)) && hasPart(word.slice(index)));
}

const cases = listSeeds("1-6").flatMap((seed) =>
  [false, true].map((usesUndo) => ({ seed, usesUndo })),
);
/** Undo seeds that show a word fused (106) or unfinished (138). See known-issues.md. */
const KNOWN_FAULT_SEEDS = [106, 138];
// Seed 38 undoes an Enter at a caret behind which the colleague has started a word.
// In seed 367, Backspace in a hidden word follows a key that the colleague typed after Enter.
// In seed 472, Enter follows a word that a conflict has hidden until its last key.
// In seed 539, End sets the caret behind a typing error, which the colleague then replaces.
if (!process.env.KEEL_SEEDS) {
  for (const seed of [38, 367, ...KNOWN_FAULT_SEEDS]) cases.push({ seed, usesUndo: true });
  for (const seed of [472, 539]) cases.push({ seed, usesUndo: false });
}

for (const { seed, usesUndo } of cases) {
  const subject = usesUndo ? "two typists who undo" : "two typists";
  test(`${subject} keep each word whole, seed ${seed}`, async ({ startPeers, openEditor }) => {
    const links = [new SlowLink(), new SlowLink()];
    const peers = await sortBySiteId(
      await startPeers(createManual(createParagraph("Start.")), 2, links),
    );
    if ((seed % 2 === 1) !== SWAPS_SITES) peers.reverse();
    const section = await peers[0].findNodeId("Pumps");
    const node = await peers[0].findNodeId("Start.");
    const trace: string[] = [];
    let requestsReleased = Promise.resolve();
    const typists = await Promise.all(
      peers.map(async (peer, index) => {
        const page = await openEditor(peer, `User ${index}`, section);
        await page.route("**/edits", async (route) => {
          await requestsReleased;
          trace.push(`> ${index} ${route.request().postData()}`);
          await route.continue();
        });
        await placeCaret(page, node);
        // Without line wrapping, Home and End reach the ends of a paragraph.
        await page.evaluate(() =>
          document.styleSheets[0]!.insertRule("[data-text] { white-space: pre !important }"),
        );
        return new Typist(page, seed, index, MIN_INPUT_COUNT, usesUndo);
      }),
    );
    const waitForPages = () =>
      Promise.all(
        typists.map(({ page }, index) =>
          waitUntilPageEqualsPeer(page, peers[index]!, section, trace),
        ),
      );
    const startMillis = Date.now();
    const sendInputs = async (step: number) => {
      const caretNodes = await Promise.all(typists.map((typist) => typist.findCaretNode()));
      const results = typists.map(async (typist, index) => {
        const { page, inputs } = typist;
        if (!IS_REAL_TIME) await page.clock.setFixedTime(startMillis + step * KEY_INTERVAL_MILLIS);
        await typist.sendInput(inputs[step], caretNodes[1 - index]);
        return `'${inputs[step] ?? ""}' → ${(await readTexts(page)).join("¶")}`;
      });
      const [lines] = await Promise.all([Promise.all(results), sleep(KEY_INTERVAL_MILLIS)]);
      trace.push(lines.map((line) => line.padEnd(70)).join(" "));
    };

    const random = new Random(seed, typists.length);
    for (let step = 0; typists.some(({ inputs }) => step < inputs.length);) {
      if (IS_REAL_TIME) {
        await sendInputs(step++);
        continue;
      }
      let releaseRequests = () => {};
      requestsReleased = new Promise((resolve) => (releaseRequests = resolve));
      const resumeCallbacks = links.map((link) => link.pauseDelivery());
      for (let count = random.drawItem([1, 1, 1, 2]); count > 0; count--) await sendInputs(step++);
      releaseRequests();
      await waitForPages();
      for (const resumeDelivery of resumeCallbacks) resumeDelivery();
      await waitForConvergence(...peers);
      await waitForPages();
      trace.push("");
    }
    await waitForPages();
    await waitForConvergence(...peers);
    await waitForPages();

    const paragraphs = await listParagraphs(peers[0], section);
    const splitWords = (texts: string[]) => texts.join(" ").split(/\s+/).filter(Boolean);
    const texts = paragraphs.map(({ text }) => text);
    const sides = paragraphs.flatMap(({ conflicts = [] }) => conflicts.flatMap((c) => c.values));
    const typedWords = ["Start.", ...typists.flatMap(({ words }) => words)];
    // The undo of a word can be skipped, or be a side of a conflict.
    const allowedWords = [...typedWords, ...typists.flatMap(({ undoneWords }) => undoneWords)];
    const [shownWords, sideWords] = [splitWords(texts), splitWords(sides)];
    const lost = typedWords.filter((word) => ![...shownWords, ...sideWords].includes(word));
    const garbled = shownWords.filter((word) => !allowedWords.includes(word));
    const repeated = shownWords.filter((word, index) => shownWords.indexOf(word) < index);
    const message = [...trace, JSON.stringify({ texts, sides })].join("\n");
    if (usesUndo && KNOWN_FAULT_SEEDS.includes(seed)) {
      const fragments = sideWords.filter((word) => !allowedWords.includes(word));
      expect(
        {
          unlisted: garbled.filter((word) => !sideWords.includes(word)),
          unrecoverable: lost.filter((word) => !hasAllParts(fragments, word)),
          repeated,
        },
        message,
      ).toEqual({ unlisted: [], unrecoverable: [], repeated: [] });
      test.fail();
    }
    expect({ lost, garbled, repeated }, message).toEqual({ lost: [], garbled: [], repeated: [] });
  });
}
