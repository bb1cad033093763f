/** The HTML export, printed by itself on A4, shows all of its content. */
import type { Page } from "@playwright/test";
import { expect } from "../support/fixtures";
import { type OpenSection, test } from "./open-section";
import { createParagraph, createTable } from "./support";

/** 170 mm in pixels. */
const SHEET_WIDTH = 643;

async function openExport({ page, peer }: OpenSection): Promise<Page> {
  const printout = await page.context().newPage();
  await printout.setViewportSize({ width: SHEET_WIDTH, height: 900 });
  await printout.emulateMedia({ media: "print" });
  await printout.setContent(await peer.exportText("html"));
  return printout;
}

test("wide tables and long words fit the sheet, and no number wraps", async ({ openSection }) => {
  const url = `https://drawings.example.org/${"a1b2c3d4e5".repeat(14)}`;
  const printout = await openExport(
    await openSection(
      createParagraph(url),
      createTable([url, "125000", "Check the seal for wear. ".repeat(30)]),
      createTable([...Array<string>(7).fill("Measurement_point1"), "125000"]),
      createTable([...Array<string>(29).fill("TEMPERATURE"), "125000"]),
    ),
  );
  expect(await printout.evaluate(() => document.documentElement.scrollWidth)).toBe(SHEET_WIDTH);
  const lineCounts = await printout.getByText("125000").evaluateAll((elements) =>
    elements.map((element) => {
      const range = new Range();
      range.selectNodeContents(element);
      return range.getClientRects().length;
    }),
  );
  expect(lineCounts).toEqual([1, 1, 1]);
});

test("an SVG without a width is legible in a cell", async ({ openSection }) => {
  const section = await openSection(createTable(["Check the seal for wear. ".repeat(30), "A"]));
  const { peer } = section;
  const content = new Blob(['<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 200 70"/>']);
  const { sha256 } = await peer.api.requestJson<{ sha256: string }>("POST", "/blobs", { content });
  const node = { type: "image", attributes: { blob: sha256 } };
  await peer.submitEdit("Ada", { op: "insert", parent: await peer.findNodeId("A"), node });
  const box = await (await openExport(section)).locator("img").boundingBox();
  expect(box!.width).toBeGreaterThan(SHEET_WIDTH / 4);
});

test("a warning stays on the sheet of the step that follows it", async ({ openSection }) => {
  const printout = await openExport(
    await openSection(
      ...Array.from({ length: 12 }, () => createParagraph("Check the seal.")),
      { type: "warning", text: "Voltage" },
      { type: "procedure", children: [{ type: "step", text: "Isolate" }] },
    ),
  );
  // Columns break by the same rules as sheets, and their content can be measured.
  for (let height = 300; height < 900; height += 12) {
    await printout.addStyleTag({
      content: `* { break-before: auto !important } body { columns: 2; column-fill: auto; height: ${height}px }`,
    });
    const warning = await printout.getByText("Voltage").boundingBox();
    const step = await printout.getByText("Isolate").boundingBox();
    expect(step!.x - warning!.x).toBeLessThan(SHEET_WIDTH / 4);
  }
});
