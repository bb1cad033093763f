import { readFile } from "node:fs/promises";
import { createManual, createParagraph } from "../page/support";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { runKeel } from "../support/peer";
import { downloadExport, openExportDialog } from "../support/publish";

const MANUAL = createManual({
  type: "procedure",
  children: [
    {
      type: "step",
      children: [createParagraph("Open the tank."), { type: "warning", text: "Fumes." }],
    },
    { type: "step", text: "Weld the tank." },
  ],
});

test("an author marks a step, and the other hull's page, search, print and export omit it", async ({
  startPeers,
  openEditor,
}, info) => {
  const [peer] = await startPeers(MANUAL, 1);
  const page = await openEditor(peer, "Ada", await peer.findNodeId("Pumps"));
  const text = page.getByRole("textbox", { name: "Section text" });
  await text.getByText("Open the tank.").click();
  await page.getByRole("button", { name: "Hulls" }).click();
  const dialog = page.getByRole("dialog", { name: "Hulls" });
  await dialog.getByLabel("New hull").fill("H 1");
  await page.keyboard.press("Enter");
  await expect(dialog).toContainText("without spaces");
  for (const hull of ["H-101", "H-102", "H-103"]) {
    await dialog.getByLabel("New hull").fill(hull);
    await dialog.getByRole("button", { name: "Add" }).click();
    await expect(dialog.getByRole("checkbox", { name: hull })).toBeVisible();
  }
  await dialog.getByRole("button", { name: "Remove H-103" }).click();
  await expect(dialog.getByRole("checkbox")).toHaveCount(2);
  await dialog.getByRole("checkbox", { name: "H-101" }).check();
  await page.screenshot({ path: info.outputPath("dialog.png") });
  await dialog.getByRole("button", { name: "Mark" }).click();
  await expect(text).toContainText("[condition: H-101]");
  await text.getByText("Weld the tank.").click();
  await page.keyboard.press("Control+z");
  await expect(text).not.toContainText("H-101");
  await page.keyboard.press("Control+y");
  await expect(text).toContainText("[condition: H-101]");
  await waitUntilSaved(page);

  await page.getByRole("button", { name: "Hulls" }).click();
  await dialog.getByLabel("Read the manual of one hull").selectOption("H-102");
  await page.reload();
  const sheet = page.locator("#viewer-sheet body");
  await expect(page.locator(".viewer-banner")).toContainText("for hull H-102 only");
  await expect(sheet).toContainText(/1\.\s*\[Not for hull H-102\][^]*Fumes[^]*2\.\s*Weld/);
  await expect(sheet).not.toContainText("Open the tank.");
  await page.screenshot({ path: info.outputPath("viewer.png") });
  await page.locator("#search-field").fill("tank");
  await expect(page.locator(".search-results").getByRole("option")).toHaveText([/Weld the tank/]);
  await page.keyboard.press("Escape");

  const printed = await page.evaluate(() => {
    dispatchEvent(new Event("beforeprint"));
    const content = document.querySelector(".printout")!.shadowRoot!.textContent;
    const footer = Array.from(document.adoptedStyleSheets[0]!.cssRules, (rule) => rule.cssText);
    dispatchEvent(new Event("afterprint"));
    return { content, footer: footer.join() };
  });
  expect(printed.content).toContain("[Not for hull H-102]");
  expect(printed.footer).toContain("For hull H-102 only");

  const download = await downloadExport(
    await openExportDialog(page, { Output: "Web page (HTML)" }),
  );
  expect(download.suggestedFilename()).toBe("1.1 Pumps - Current draft - H-102.html");
  expect(await readFile(await download.path(), "utf8")).toContain("[Not for hull H-102]");
  await page.getByRole("combobox", { name: "Hull" }).selectOption("H-101");
  await expect(sheet).toContainText("Open the tank.");

  const command = ["export", "--data", peer.dataDirectory, "--format", "xml", "--hull", "H-102"];
  const fromRunningPeer = await runKeel(...command);
  expect(fromRunningPeer).toContain("[Not for hull H-102]");
  await peer.kill();
  expect(await runKeel(...command)).toBe(fromRunningPeer);
});

test("a step is marked with its leading caution, one at a time, and does not name the file", async ({
  startPeers,
  openEditor,
}) => {
  const manual = createManual({
    type: "procedure",
    children: [
      {
        type: "step",
        children: [{ type: "caution", text: "Heavy." }, createParagraph("Lift 88.")],
      },
      { type: "step", children: [createParagraph("Lower.")] },
    ],
  });
  const [peer] = await startPeers(manual, 1);
  const page = await openEditor(peer, "Ada", await peer.findNodeId("Pumps"));
  const text = page.getByRole("textbox", { name: "Section text" });
  await text.getByText("Lift 88.").click();
  await text.getByText("Lower.").click({ modifiers: ["Shift"] });
  await page.getByRole("button", { name: "Hulls" }).click();
  const dialog = page.getByRole("dialog", { name: "Hulls" });
  for (const hull of ["H-101", "H-102"]) {
    await dialog.getByLabel("New hull").fill(hull);
    await dialog.getByRole("button", { name: "Add" }).click();
    await expect(dialog.getByRole("button", { name: `Remove ${hull}` })).toBeVisible();
  }
  await expect(dialog).toContainText("Several blocks are selected.");
  await expect(dialog.getByRole("button", { name: "Mark" })).toHaveCount(0);
  await dialog.getByRole("button", { name: "Close" }).click();

  await text.getByText("Heavy.").click();
  await text.getByText("Lift 88.").click();
  await page.getByRole("button", { name: "Hulls" }).click();
  await expect(dialog.getByLabel("Content to mark").locator("option:checked")).toContainText(
    "step:",
  );
  await dialog.getByRole("checkbox", { name: "H-101" }).check();
  await dialog.getByRole("button", { name: "Mark" }).click();
  await expect(text).toContainText("[condition: H-101]");

  const download = await downloadExport(
    await openExportDialog(page, { Content: "Heavy.", Output: "Web page (HTML)", Hull: "H-102" }),
  );
  expect(download.suggestedFilename()).toBe("1.1 Pumps - procedure - Current draft - H-102.html");
  const html = await readFile(await download.path(), "utf8");
  expect(html).toMatch(/\[Not for hull H-102\][^]*Heavy/);
  expect(html).not.toContain("Lift 88.");
});

test("the condition of a row stands in a cell that no other row shares", async ({
  startPeers,
  openEditor,
}) => {
  const first = [
    { type: "entry", text: "Casing", attributes: { morerows: "1" } },
    { type: "entry", text: "50 Nm" },
  ];
  const rows = [
    { type: "row", attributes: { condition: "H-101" }, children: first },
    { type: "row", children: [{ type: "entry", text: "55 Nm" }] },
  ];
  const [peer] = await startPeers(createManual({ type: "table", children: rows }), 1);
  const page = await openEditor(peer, "Ada", await peer.findNodeId("Pumps"));
  await expect(page.locator("td", { hasText: "[condition: H-101]" })).toContainText("50 Nm");
});
