import type { Page } from "@playwright/test";
import { expect } from "./fixtures";
import { pressKeys } from "./shell";

/** `quote` is the end of the page's only text. It leaves the Comments panel open. */
export async function commentOnLastWords(
  page: Page,
  quote: string,
  text: string,
  replacement: string,
) {
  await page.locator("[data-text]").click();
  await pressKeys(page, "End", ...Array<string>(quote.length).fill("Shift+ArrowLeft"));
  await page.getByRole("button", { name: "Comments" }).click();
  await page.getByRole("button", { name: "Comment on the selection" }).click();
  const dialog = page.getByRole("dialog");
  await expect(dialog.getByRole("blockquote")).toHaveText(quote);
  await dialog.getByLabel(/^Comment/).fill(text);
  await dialog.getByLabel("Propose other words").check();
  await dialog.getByLabel("Replacement").fill(replacement);
  await dialog.getByRole("button", { name: "Add comment" }).click();
  await expect(dialog).toBeHidden();
}
