/** The exported site, read from `file:` URLs at the width of a tablet. */
import { readFile, rm } from "node:fs/promises";
import type { Page } from "@playwright/test";
import type { NewNode } from "../../src/api/types";
import { createManual, createParagraph, createTable } from "../page/support";
import { extractArchive } from "../support/archive";
import { expect, test } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { storeDiagram } from "../support/pictures";
import { downloadExport, issueRelease, openExportDialog } from "../support/publish";

test.use({ viewport: { width: 768, height: 1024 }, hasTouch: true });

const MARKUP = `</script><img src=x onerror="document.title='run'">`;
const PNG =
  "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==";

function createSection(label: string, ...children: NewNode[]): NewNode {
  return { type: "section", label, children };
}

const MANUAL: NewNode = {
  type: "book",
  label: "Manual",
  children: [
    {
      type: "chapter",
      label: "Pumps",
      children: [
        { type: "warning", text: "Isolate the supply." },
        createSection(
          "Removal",
          { type: "caution", text: "The casing is hot." },
          {
            type: "procedure",
            children: [
              { type: "step", text: "Drain the Kühler through the 1½ inch valve." },
              { type: "step", text: "Torque the M16 × 1.5 bolts of part 4711-08 to 50 Nm." },
              {
                type: "step",
                text: "Test at 105 Pa.",
                marks: [{ from: 10, to: 11, type: "superscript", attributes: {} }],
              },
            ],
          },
          createTable([...Array<string>(11).fill("Measurement_point"), "125000"]),
        ),
        createSection("Bolts", createParagraph("ポンプを停止する。"), createParagraph(MARKUP)),
        createSection(MARKUP),
        ...Array.from({ length: 300 }, (_, index) =>
          createSection(`Seal ${index}`, createParagraph(`Inspect gasket G${index}.`)),
        ),
      ],
    },
  ],
};

async function exportSite(peer: TestPeer, directory: string): Promise<string> {
  const response = await peer.api.sendRequest("GET", "/export", { query: { format: "site" } });
  return extractArchive(Buffer.from(await response.arrayBuffer()), directory);
}

/** Returns the headings of the results. */
async function searchSite(page: Page, query: string): Promise<string[]> {
  await page.getByRole("searchbox").fill(query);
  await Promise.all([page.waitForEvent("load"), page.keyboard.press("Enter")]);
  await expect(page.getByRole("status")).toContainText("found");
  return page.locator("#search .title").allTextContents();
}

test("a release is read through its outline, references and pictures", async ({
  startPeers,
  openEditor,
  page,
}, info) => {
  const [peer] = await startPeers(MANUAL, 1);
  const parent = await peer.findNodeId("Removal");
  const content = new Blob([Buffer.from(PNG, "base64")]);
  const { sha256 } = await peer.api.requestJson<{ sha256: string }>("POST", "/blobs", { content });
  const attributes = { "keel-object": "", "keel-target": await peer.findNodeId("Bolts") };
  const nodes: NewNode[] = [
    { type: "image", attributes: { blob: await storeDiagram(peer, 200) } },
    { type: "image", attributes: { blob: sha256 } },
    { type: "para", text: "See \uFFFC.", marks: [{ from: 4, to: 5, type: "xref", attributes }] },
  ];
  for (const node of nodes) await peer.submitEdit("Ada", { op: "insert", parent, node });
  await issueRelease(peer, "Revision B", "Ada");
  await peer.submitEdit("Ada", { op: "relabel", node: parent, label: "Later title" });
  const dialog = await openExportDialog(await openEditor(peer, "Ada"), {
    Content: "The whole manual",
    Version: "Revision B",
    Output: "Web site with search, for a tablet (zip)",
  });
  const download = await downloadExport(dialog);
  expect(download.suggestedFilename()).toBe("Manual - Revision B.site.zip");
  const url = extractArchive(await readFile(await download.path()), info.outputPath("USB stick"));

  await page.goto(`${url}index.html`);
  await page.getByRole("link", { name: "Outline" }).tap();
  await page.getByRole("button", { name: "Subsections of 1 Pumps" }).tap();
  await page.screenshot({ path: info.outputPath("outline.png") });
  await page.getByRole("link", { name: "1.1 Removal" }).tap();
  await expect(page.getByRole("banner")).toContainText("Revision B");
  await expect(page.locator(".warning")).toContainText("Isolate the supply.");
  await expect(page.getByRole("img").first()).toHaveJSProperty("naturalWidth", 200);
  await expect(page.getByRole("img").last()).toHaveJSProperty("naturalWidth", 1);
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(768);
  await page.screenshot({ path: info.outputPath("page.png") });
  await page.getByText("125000").scrollIntoViewIfNeeded();
  await expect(page.getByText("125000")).toBeInViewport({ ratio: 0.99 });

  await page.getByRole("link", { name: "Section 1.2" }).tap();
  await expect(page.getByRole("heading")).toHaveText("1.2 Bolts");
  await page.getByRole("link", { name: "Outline" }).tap();
  await expect(page.locator("[aria-current]")).toHaveText("1.2 Bolts");
  await page.getByRole("link", { name: `1.3 ${MARKUP}` }).tap();
  await expect(page).toHaveTitle(`1.3 ${MARKUP}`);
  await expect(page.getByRole("img")).toHaveCount(0);
});

test("search finds words and numbers as they are typed", async ({ startPeers, page }, info) => {
  const [peer] = await startPeers(MANUAL, 1);
  await page.goto(`${await exportSite(peer, info.outputPath("site"))}index.html`);
  const queries = ["KUHL", "m16x1.5", "M16 x 1.5", "50Nm", "4711-08", "08", "1½", '"1 1/2 inch"'];
  for (const query of [...queries, "10^5", "hot drain", '"casing is hot"', "1.1 removal"]) {
    expect(await searchSite(page, query), query).toEqual(["1.1 Removal"]);
  }
  for (const query of ['"hot casing"', "hot gasket", "4711-09", "105 Pa", "(absent"]) {
    expect(await searchSite(page, query), query).toEqual([]);
  }
  expect(await searchSite(page, "停止")).toEqual(["1.2 Bolts"]);
  expect(await searchSite(page, "isolate")).toEqual(["1 Pumps"]);
  expect(await searchSite(page, "bolts")).toEqual(["1.2 Bolts", "1.1 Removal"]);
  await page.screenshot({ path: info.outputPath("search.png") });
  expect(await searchSite(page, "onerror")).toEqual([`1.3 ${MARKUP}`, "1.2 Bolts"]);
  await expect(page.locator(".excerpt")).toHaveText([MARKUP]);

  expect(await searchSite(page, "gasket")).toHaveLength(20);
  await page.getByRole("button", { name: "More results" }).tap();
  await expect(page.getByRole("status")).toHaveText("The first 40 sections found.");

  await searchSite(page, "test pa");
  await page.getByRole("link", { name: "Test at 10^(5) Pa." }).tap();
  await expect(page.locator(":target sup")).toHaveText("5");
  await expect(page.getByText("The casing is hot.")).toBeInViewport();
});

test("search finds superscript units and full-width text", async ({ startPeers, page }, info) => {
  const marks = [{ from: 9, to: 10, type: "superscript", attributes: {} }];
  const [peer] = await startPeers(MANUAL, 1);
  const parent = await peer.findNodeId("Removal");
  const node: NewNode = { type: "para", text: "Flow 12 m3/h, 部品 ＡＢＣ１２３", marks };
  await peer.submitEdit("Ada", { op: "insert", parent, node });
  await page.goto(`${await exportSite(peer, info.outputPath("site"))}index.html`);
  for (const query of ["m³/h", "m3/h", "m^3/h", '"12 m3"', "ＡＢＣ１２３", "ａｂｃ"]) {
    expect(await searchSite(page, query), query).toEqual(["1.1 Removal"]);
  }
  for (const query of ["m2/h", "ＡＢＣ１２４"])
    expect(await searchSite(page, query), query).toEqual([]);
});

test("search finds an exponent that is typed as a superscript digit", async ({
  startPeers,
  page,
}, info) => {
  const [peer] = await startPeers(MANUAL, 1);
  const node = createSection("Leaks", createParagraph("At most 10⁻¹² bar, or 2⁸ drops."));
  await peer.submitEdit("Ada", { op: "insert", parent: await peer.findNodeId("Removal"), node });
  await page.goto(`${await exportSite(peer, info.outputPath("site"))}index.html`);
  for (const query of ["10⁵", "10^5", '"10⁵ Pa"'])
    expect(await searchSite(page, query), query).toEqual(["1.1 Removal"]);
  for (const query of ["10⁻¹²", "10^-12", "2⁸", "2^8"])
    expect(await searchSite(page, query), query).toEqual(["1.1.1 Leaks"]);
  expect(await searchSite(page, "10⁴")).toEqual([]);
  expect(await searchSite(page, "105")).not.toContain("1.1 Removal");
  expect(await searchSite(page, "28")).not.toContain("1.1.1 Leaks");
});

test("a result opens its row in a long table", async ({ startPeers, page }, info) => {
  const rows = Array.from({ length: 2000 }, (_, index) => [
    `PN-${index}`,
    "Hex bolt",
    `${index} Nm`,
  ]);
  const [peer] = await startPeers(createManual(createTable(...rows)), 1);
  await page.goto(`${await exportSite(peer, info.outputPath("site"))}index.html`);
  await searchSite(page, "PN-1500");
  await page.getByRole("link", { name: "PN-1500" }).tap();
  await expect(page.getByText("1500 Nm")).toBeInViewport();
});

test("search reports a missing data file instead of no results", async ({
  startPeers,
  page,
}, info) => {
  const [peer] = await startPeers(MANUAL, 1);
  const url = await exportSite(peer, info.outputPath("site"));
  await rm(info.outputPath("site/data/index-0.js"));
  await page.goto(`${url}search.html?q=gasket`);
  await expect(page.getByRole("status")).toContainText("data/index-0.js is missing");
});
