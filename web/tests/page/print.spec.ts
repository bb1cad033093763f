import type { Page } from "@playwright/test";
import { expect } from "../support/fixtures";
import { test } from "./open-section";
import { createParagraph, createTable } from "./support";

async function countPrintedSheets(page: Page): Promise<number> {
  const pdf = await page.pdf({ format: "A4", path: test.info().outputPath("section.pdf") });
  return pdf.toString("latin1").match(/\/Type \/Page\b/g)!.length;
}

test("printing flows a section over several sheets, without the controls", async ({
  openSection,
}) => {
  const paragraph = createParagraph("Check the seal for wear. ".repeat(30));
  const { page } = await openSection(...Array.from({ length: 50 }, () => paragraph));
  expect(await countPrintedSheets(page)).toBeGreaterThanOrEqual(8);
  await page.emulateMedia({ media: "print" });
  await expect(page.getByRole("button")).toHaveCount(0);
});

test("printing includes the rows of a long table that the page has not loaded", async ({
  openSection,
}) => {
  const { page } = await openSection(
    createTable(...Array.from({ length: 900 }, (_, index) => [`part ${index}`, "x"])),
  );
  const printed = await page.evaluateHandle(() => {
    const result = { rowCount: 0 };
    addEventListener("beforeprint", () => {
      result.rowCount = document
        .querySelector(".page-printout")!
        .shadowRoot!.querySelectorAll("tr").length;
    });
    return result;
  });
  expect(await countPrintedSheets(page)).toBeGreaterThanOrEqual(12);
  expect(await printed.jsonValue()).toEqual({ rowCount: 900 });
  await expect(page.locator(".page-printout")).toHaveCount(0);
});
