/** Export, opening and search of the static site. docs/benchmarks.md has the method. */
import type { Page } from "@playwright/test";
import { extractArchive } from "../tests/support/archive";
import { printSummary, test } from "./measurement";

const SAMPLE_COUNT = 20;

/** A tablet's core is slower than a laptop's. */
const CPU_THROTTLING_RATE = Number(process.env.KEEL_CPU_THROTTLING ?? 4);

const QUERY_KINDS: Record<string, (words: string[]) => string> = {
  "one word": (words) => words[1]!,
  "two words": (words) => `${words[0]} ${words[3]}`,
  phrase: (words) => `"${words[1]} ${words[2]}"`,
  "reversed phrase": (words) => `"${words[2]} ${words[1]}"`,
  "absent word": (words) => `${words[2]}qz`,
  "one letter": (words) => words[2]!.slice(0, 1),
  number: (words) => words.find((word) => /\d/.test(word)) ?? "50",
};

/** Returns the time from the start of the navigation to the frame after `selector` matches. */
async function measureOpening(page: Page, url: string, selector: string): Promise<number> {
  await page.goto("about:blank");
  await page.goto(url, { waitUntil: "commit" });
  await page.waitForFunction((each) => document.querySelector(each) !== null, selector);
  return page.evaluate(async () => {
    await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
    return performance.now();
  });
}

test("static site", async ({ largeManual: { local, paragraphs }, page }, info) => {
  const startMillis = performance.now();
  const response = await local.api.sendRequest("GET", "/export", { query: { format: "site" } });
  const archive = Buffer.from(await response.arrayBuffer());
  console.log(`export: ${archive.length} bytes, ${Math.round(performance.now() - startMillis)} ms`);
  const url = extractArchive(archive, info.outputPath("site"));
  await page.setViewportSize({ width: 768, height: 1024 });
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setCPUThrottlingRate", { rate: CPU_THROTTLING_RATE });
  const measureAll = async (name: string, urls: string[], selector: string) => {
    const samples = [];
    for (const each of urls) samples.push(await measureOpening(page, each, selector));
    printSummary(name, samples);
  };
  const candidates = paragraphs
    .map(({ text }) => text.split(" ").filter((word) => word.length > 2))
    .filter((words) => words.length >= 4);
  const sources = Array.from(
    { length: SAMPLE_COUNT },
    (_, index) => candidates[Math.floor(((index + 0.5) * candidates.length) / SAMPLE_COUNT)]!,
  );
  const formatSearchUrl = (query: string) => `${url}search.html?q=${encodeURIComponent(query)}`;
  const findResultUrl = async (query: string) => {
    await page.goto(formatSearchUrl(query));
    return page
      .locator("a.excerpt")
      .first()
      .evaluate((link: HTMLAnchorElement) => link.href);
  };
  for (const [kind, createQuery] of Object.entries(QUERY_KINDS)) {
    const urls = sources.map((words) => formatSearchUrl(createQuery(words)));
    await measureAll(`search, ${kind}`, urls, "#status[aria-busy=false]");
  }
  const pageUrls = [];
  for (const words of sources) pageUrls.push(await findResultUrl(words.join(" ")));
  await measureAll("page", pageUrls, ".pager");
  const outlineUrls = sources.map((_, index) => `${url}outline.html#${1000 * index}`);
  await measureAll("outline", outlineUrls, "#outline li");
  const rows = [10, 10_000, 19_999].map((row) => `PN-${row}`);
  await measureAll("search, row of the table", rows.map(formatSearchUrl), "a.excerpt");
  const rowUrls = [];
  for (const row of rows) rowUrls.push(await findResultUrl(row));
  await measureAll("row of the 20,000-row table", rowUrls, ":target");
});
