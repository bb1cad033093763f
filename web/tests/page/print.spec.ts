import { readFile } from "node:fs/promises";
import { join } from "node:path";
import type { Page } from "@playwright/test";
import { DEMO_MANUAL, expect, waitForConvergence } from "../support/fixtures";
import { downloadExport, issueRelease, openExportDialog } from "../support/publish";
import { storeDiagram } from "../support/pictures";
import { openPanel } from "../support/shell";
import { test } from "./open-section";
import { createParagraph, createTable } from "./support";

async function countPrintedSheets(page: Page): Promise<number> {
  const pdf = await page.pdf({ format: "A4", path: test.info().outputPath("section.pdf") });
  return pdf.toString("latin1").match(/\/Type \/Page\b/g)!.length;
}

/** Resolves with the text and the footer of the printout that `startPrinting` causes. */
async function capturePrintout(page: Page, startPrinting: () => Promise<unknown>) {
  const printed = await page.evaluateHandle(() => {
    const result = { text: "", footer: "" };
    addEventListener("beforeprint", () => {
      result.text = document.querySelector(".printout")!.shadowRoot!.textContent;
      const rules = Array.from(document.adoptedStyleSheets[0]!.cssRules);
      result.footer = rules.map((rule) => rule.cssText).join();
    });
    return result;
  });
  await startPrinting();
  await expect.poll(async () => (await printed.jsonValue()).text).not.toBe("");
  return printed.jsonValue();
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
        .querySelector(".printout")!
        .shadowRoot!.querySelectorAll("tr").length;
    });
    return result;
  });
  expect(await countPrintedSheets(page)).toBeGreaterThanOrEqual(12);
  expect(await printed.jsonValue()).toEqual({ rowCount: 900 });
  await expect(page.locator(".printout")).toHaveCount(0);
});

test("an offline peer prints one procedure with its number, warning, and release or date", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(DEMO_MANUAL);
  await issueRelease(first, "Revision B", "Ada");
  const procedure = await first.findNodeId("Replace an injector");
  await first.submitEdit("Ada", { op: "relabel", node: procedure, label: "Renew an injector" });
  await waitForConvergence(first, second);
  await expect.poll(async () => (await second.api.getStatus()).hasHistory).toBe(true);
  await second.api.setOnline(false);
  const page = await openEditor(second, "Ben", procedure);

  const choices = { Version: "Revision B", Content: "Procedure 5.2-1 Replace an injector" };
  const dialog = await openExportDialog(page, choices);
  const released = await capturePrintout(page, () =>
    dialog.getByRole("button", { name: "Print" }).click(),
  );
  expect(released.text).toMatch(
    /Procedure 5.2-1 Replace an injector[^]*5.2 Fuel injectors[^]*penetrates the skin[^]*Isolate/,
  );
  expect(released.footer).toMatch(/Revision B, issued [\d-]+ [\d:]+ UTC by Ada/);
  await expect(dialog).toBeHidden();

  // The first tab may still have its print preview open.
  const other = await openEditor(second, "Ben", procedure);
  await expect(other.getByText("Renew an injector").first()).toBeVisible();
  const draft = await capturePrintout(other, () => other.pdf());
  expect(draft.text).toContain("Renew an injector");
  expect(draft.footer).toContain(`Not a release: as of ${new Date().getFullYear()}-`);
});

test("a DITA map downloads as its separate files", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(join(import.meta.dirname, "manuals/tug.ditamap"), 1);
  const choices = { Content: "The whole manual", Output: "XML files with pictures (zip)" };
  const dialog = await openExportDialog(await openEditor(peer, "Ada"), choices);
  await expect(dialog.getByRole("option", { name: "XML document" })).toHaveCount(0);
  const archive = await readFile(await (await downloadExport(dialog)).path(), "latin1");
  expect(archive).toMatch(/^PK[^]*tug\.ditamap/);
  expect(archive).toContain("restart.dita");
});

test("a procedure is not offered as JSON Lines, which would lack its warning", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(DEMO_MANUAL, 1);
  const page = await openEditor(peer, "Ada", await peer.findNodeId("Replace an injector"));
  const dialog = await openExportDialog(page, {
    Content: "The whole manual",
    Output: "Exact data (JSON Lines)",
  });
  await dialog
    .getByRole("combobox", { name: "Content" })
    .selectOption({ label: "Procedure 5.2-1 Replace an injector" });
  await expect(dialog.getByRole("option", { name: "JSON Lines" })).toHaveCount(0);
  await expect(dialog.getByRole("button", { name: "Print" })).toBeVisible();
});

test("an open release shows a picture once that has arrived", async ({ openSection }) => {
  const { page, peer } = await openSection(createParagraph("Pump"));
  const node = { type: "image", attributes: { blob: await storeDiagram(peer, 200) } };
  await peer.submitEdit("Ada", { op: "insert", parent: await peer.findNodeId("Pump"), node });
  await issueRelease(peer, "Revision B", "Ada");
  await page.route("**/sections/**", async (route) => {
    const reply = (await (await route.fetch()).json()) as { html: string };
    await route.fulfill({ json: { ...reply, html: reply.html.replace(/ src="[^"]*"/, "") } });
  });
  await (await openPanel(page, "Releases")).getByRole("button", { name: "Read" }).click();
  const image = page.locator("#viewer-sheet img");
  await expect(image).not.toHaveAttribute("src");
  await page.unrouteAll({ behavior: "wait" });
  await expect(image).toHaveAttribute("src");
});
