/** Ctrl+Z reverts the user's last action, or nothing, however late the peer answers that action. */
import type { Page } from "@playwright/test";
import { test, type OpenSection } from "../page/open-section";
import { createParagraph } from "../page/support";
import { failRequests } from "../support/delays";
import { expect, waitUntilSaved } from "../support/fixtures";
import { expectRows, getRow, openPanel } from "../support/shell";

const EDITS_URL = "**/api/v1/edits";
const ROWS = ["Manual", "1 Hull", "1.1 Pumps", "1.2 Valves"];

async function appendText(section: OpenSection, text: string): Promise<void> {
  await section.page.locator(".ProseMirror [data-text]").first().click();
  await section.page.keyboard.press("End");
  await section.page.keyboard.insertText(text);
}

async function runRowCommand(page: Page, label: string): Promise<void> {
  await getRow(page, "1.1 Pumps").click({ button: "right" });
  await page.getByRole("menuitem", { name: label }).click();
}

async function renameSection(page: Page): Promise<void> {
  await runRowCommand(page, "Rename");
  await page.getByLabel("Title", { exact: true }).fill("Fans");
  await page.keyboard.press("Enter");
}

/** Each sends its edit to `url`. */
const COMMANDS: Record<string, { url: string; run(section: OpenSection): Promise<void> }> = {
  "Replace all": {
    url: "**/api/v1/replacements",
    async run({ page }) {
      await page.keyboard.press("Alt+7");
      await page.getByLabel("Replace with").fill("cock");
      await page.getByLabel("Find", { exact: true }).fill("valve");
      await page.getByRole("button", { name: "Replace all" }).click();
    },
  },
  Apply: {
    url: "**/application",
    async run({ page, peer }) {
      const node = await peer.api.getNode(await peer.findNodeId("Vent."));
      const proposal = { quote: "Vent", from: 0, replacement: "Flush", revision: node.revision };
      const body = { author: "Ben", text: "Better", ...proposal };
      await peer.api.requestJson("POST", `/nodes/${node.id}/comments`, { body });
      await page.keyboard.press("Alt+9");
      await page.getByRole("button", { name: "Apply" }).click();
    },
  },
  "Move down": { url: EDITS_URL, run: ({ page }) => runRowCommand(page, "Move down") },
  Rename: { url: EDITS_URL, run: ({ page }) => renameSection(page) },
};

for (const [name, command] of Object.entries(COMMANDS)) {
  test(`an undo before the reply to ${name} reverts that command`, async ({ openSection }) => {
    const section = await openSection(createParagraph("Drain"), createParagraph("Vent."));
    const { page, peer } = section;
    const readContent = async () =>
      (await peer.exportNodes()).map(({ label, text }) => label + text).join();
    await appendText(section, " it");
    await section.expectExport("para:Drain it", "para:Vent.");
    const expected = await readContent();
    const { failed, release } = await failRequests(page, command.url);
    await command.run(section);
    await failed;

    await page.locator(".ProseMirror").press("Control+z");
    release();

    await waitUntilSaved(page);
    expect(await readContent()).toBe(expected);
    await page.locator(".ProseMirror").press("Control+y");
    await expect.poll(readContent).not.toBe(expected);
    expect(await readContent()).toContain("Drain it");
  });
}

test("an undo is refused while an outline command waits for its reads", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain"));
  const { page, peer, id } = section;
  await appendText(section, " it");
  await section.expectExport("para:Drain it");
  const { parent } = await peer.api.getNode(id);
  const { failed, release } = await failRequests(page, `**/api/v1/nodes/${parent}`);
  await runRowCommand(page, "Move down");
  await failed;

  await page.locator(".ProseMirror").press("Control+z");

  await expect(page.getByTestId("notices")).toContainText("Nothing was undone");
  release();
  await section.expectExport("para:Drain it");
});

test("an undo reverts the typing that followed an unsaved rename", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain"));
  const { page } = section;
  const { failed, release } = await failRequests(page, EDITS_URL);
  await renameSection(page);
  await failed;
  await page.locator(".ProseMirror [data-text]").click();
  await page.keyboard.press("Enter");
  release();
  await waitUntilSaved(page);

  await section.undoStep();

  await section.expectExport("para:Drain");
  await expect(getRow(page, "1.1 Fans")).toBeVisible();
});

test("an undo that waits in the outline keeps later typing", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain"));
  const { page } = section;
  const { failed, release } = await failRequests(page, EDITS_URL);
  await renameSection(page);
  await failed;
  await page.keyboard.press("Control+z");
  await appendText(section, " it");
  await expect(page.locator(".ProseMirror")).toContainText("Drain it");

  release();

  await expect(page.getByTestId("notices")).toContainText("Nothing was undone");
  await section.expectExport("para:Drain it");
});

test("a refused command is no step to undo", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain"));
  const { page } = section;
  await appendText(section, " it");
  await section.expectExport("para:Drain it");
  const json = { code: "bad_request", message: "it was refused" };
  await page.route(EDITS_URL, (route) => route.fulfill({ status: 400, json }), { times: 1 });
  await runRowCommand(page, "Move down");
  await expect(page.getByTestId("notices")).toContainText("was refused");
  await expectRows(page, ROWS);
  await openPanel(page, "Memory area");

  await page.locator("#review-panel").press("Control+z");

  await expect(page.getByTestId("notices")).toContainText("reversed your last change in the text");
  await section.expectExport("para:Drain");
});

test("a refused command keeps the step to redo", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain"));
  const { page } = section;
  await appendText(section, " it");
  await section.expectExport("para:Drain it");
  await page.keyboard.press("Control+z");
  await section.expectExport("para:Drain");
  const json = { code: "bad_request", message: "it was refused" };
  await page.route(EDITS_URL, (route) => route.fulfill({ status: 400, json }), { times: 1 });
  await runRowCommand(page, "Move down");
  await expect(page.getByTestId("notices")).toContainText("was refused");

  await page.locator(".ProseMirror").press("Control+y");

  await section.expectExport("para:Drain it");
});

test("Ctrl+Z in a field changes only that field", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain"));
  const { page } = section;
  await section.selectText("Drain|");
  await page.keyboard.type("ing");
  await section.expectExport("para:Draining");
  await page.keyboard.press("Alt+9");
  await page.getByRole("button", { name: "Comment on the selection" }).click();

  const commentField = page.getByRole("dialog").getByLabel(/^Comment/);
  for (const field of [commentField, page.locator("#search-field")]) {
    await field.pressSequentially("Why");
    for (let count = 0; count < 5; count++) await page.keyboard.press("Control+z");
    await expect(field).toHaveValue("");
    await page.keyboard.press("Escape");
    await section.expectExport("para:Draining");
  }
});

test("the undo of a partly saved step does not cut its number after a reload", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("Set"));
  const { page } = section;
  // All keys are one step.
  await page.clock.setFixedTime(Date.now());
  await section.selectText("Set|");
  await page.keyboard.type(" 12");
  await section.expectExport("para:Set 12");
  const { failed, release } = await failRequests(page, EDITS_URL);
  await page.keyboard.type("50");
  await failed;
  await page.keyboard.press("Control+z");
  await page.waitForFunction(() => JSON.stringify({ ...localStorage }).includes("undoneGroup"));

  await page.reload();
  await expect(page.getByTestId("notices")).toContainText("did not take effect");
  release();

  await section.expectExport("para:Set 1250");
});
