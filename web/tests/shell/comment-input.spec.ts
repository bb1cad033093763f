/** No comment is lost, cut short, or bound to less than was selected. */
import type { Page } from "@playwright/test";
import { copyText, pasteAt } from "../page/open-import";
import { test } from "../page/open-section";
import { createParagraph, sendClipboardEvent } from "../page/support";
import { failRequests } from "../support/delays";
import { expect, waitUntilSaved } from "../support/fixtures";
import { createSection, pressKeys } from "../support/shell";

async function openCommentDialog(page: Page): Promise<void> {
  await page.getByRole("button", { name: "Comments" }).click();
  await page.getByRole("button", { name: "Comment on the selection" }).click();
}

async function submitComment(page: Page, text: string): Promise<void> {
  await page
    .getByRole("dialog")
    .getByLabel(/^Comment/)
    .fill(text);
  await page.getByRole("button", { name: "Add comment" }).click();
}

test("a comment on two paragraphs is refused", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain."), createParagraph("Flush."));
  await section.selectText("|Drain.", "Flush.|");

  await openCommentDialog(section.page);

  await expect(section.page.getByTestId("notices")).toContainText("Select text in only one");
});

test("a comment in a shown subsection is listed, and a long one is refused whole", async ({
  openSection,
}) => {
  const section = await openSection(createSection("Seals", "Drain."));
  const { page } = section;
  await section.selectText("|Drain.", "Drain.|");
  await openCommentDialog(page);

  await submitComment(page, "x".repeat(10_001));
  await expect(page.getByRole("dialog").getByRole("alert")).toContainText("10001");
  await submitComment(page, "Why?");

  await expect(page.getByRole("article", { name: "Comment: Why?" })).toBeVisible();
});

test("a comment that the peer has not saved can be copied", async ({ openSection }) => {
  const { page } = await openSection(createParagraph("Drain."));
  await openCommentDialog(page);
  await page.route("**/nodes/*/comments", (route) => route.abort());
  await submitComment(page, "See bulletin 12");
  await page.keyboard.press("Escape");

  await page.getByRole("button", { name: "Copy the unsaved text" }).click();

  await expect
    .poll(() => page.evaluate(() => navigator.clipboard.readText()))
    .toBe("See bulletin 12");
});

test("a comment follows its text through a cut and a paste", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain the tank."), createParagraph("Then: "));
  const { page, peer } = section;
  const [source, target] = [
    await peer.findNodeId("Drain the tank."),
    await peer.findNodeId("Then: "),
  ];
  await peer.api.requestJson("POST", `/nodes/${source}/comments`, {
    body: { text: "Which?", quote: "tank" },
  });

  const data = await copyText(section, "|Drain the tank.", "Drain the tank.|");
  await sendClipboardEvent(page, "cut", {});
  await pasteAt(section, "Then: |", data);

  await waitUntilSaved(page);
  expect((await peer.api.getNode(target)).text).toBe("Then: Drain the tank.");
  const threads = await peer.api.requestJson("GET", "/comments");
  expect(threads, "the known symptom").toMatchObject({ items: [{ location: { id: source } }] });
  test.fail();
  expect(threads).toMatchObject({ items: [{ location: { id: target } }] });
});

test("a proposal shows an exponent only where Apply keeps it", async ({ openSection }) => {
  const text = "From 105 Pa to 106 Pa";
  const marks = [7, 17].map((from) => ({
    from,
    to: from + 1,
    type: "superscript",
    attributes: {},
  }));
  const section = await openSection({ type: "para", text, marks });
  const { page, peer } = section;
  const node = await peer.findNodeId(text);
  await section.selectText(`|${text}`, `${text}|`);
  await openCommentDialog(page);
  await page.getByLabel("Propose other words").check();
  await page.getByLabel("Replacement").fill("From 105 Pa by 105 or 106 up to 106 Pa");
  await submitComment(page, "Add the steps");

  await expect(page.locator(".comment-quote ins")).toHaveText(/^\s*by 105 or 106 up\s*$/);
  await expect(page.locator(".comment-quote")).toHaveText(/^From 10\^5 Pa .* to 10\^6 Pa$/);
  await page.getByRole("button", { name: "Apply", exact: true }).click();
  await expect
    .poll(async () => (await peer.api.getNode(node)).marks?.map(({ from }) => from))
    .toEqual([7, 34]);
});

test("a proposal keeps the line breaks of its quote", async ({ openSection }) => {
  const text = "Limit: 10\n20 s, stage 1";
  const section = await openSection({ type: "programlisting", text });
  const { page } = section;
  await section.selectText(`|${text}`, `${text}|`);
  await openCommentDialog(page);
  await page.getByLabel("Propose other words").check();
  await page.getByLabel("Replacement").focus();
  await pressKeys(page, "Control+End", "Backspace", "2");
  await submitComment(page, "It is stage 2.");

  await page.getByRole("button", { name: "Apply" }).click();

  await section.expectExport("programlisting:Limit: 10\n20 s, stage 2");
});

test("a comment in an unsaved paragraph is about that paragraph", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain.Flush."));
  const { page } = section;
  await section.selectText("Drain.|Flush.");
  const { failed, release } = await failRequests(page, "**/api/v1/edits");
  await page.keyboard.press("Enter");
  await failed;

  await openCommentDialog(page);
  release();

  await expect(page.getByRole("dialog").getByRole("blockquote")).toHaveText("Flush.");
});

test("the request of a closed form closes no other dialog, and reports its failure", async ({
  openSection,
}) => {
  const { page } = await openSection(createParagraph("Drain."));
  await page.keyboard.press("Alt+9");
  const { release } = await failRequests(page, "**/nodes/*/comments");
  for (const text of ["Why?", "x".repeat(10_001)]) {
    await page.getByRole("button", { name: "Comment on the selection" }).click();
    await submitComment(page, text);
    await page.keyboard.press("Escape");
  }
  await page.getByRole("button", { name: "Keyboard shortcuts" }).click();

  release();

  await expect(page.getByTestId("notices")).toContainText("“Add comment” failed.");
  await waitUntilSaved(page);
  await expect(page.getByRole("dialog", { name: "Keyboard shortcuts" })).toBeVisible();
});
