import { readFile } from "node:fs/promises";
import type { Page } from "@playwright/test";
import { expect } from "./fixtures";
import type { TestPeer } from "./peer";

export const PASSPHRASE = "correct horse";

export async function postAsAdministrator(peer: TestPeer, path: string, fields: object) {
  const body = { ...fields, adminKey: await readFile(peer.adminKeyFile, "utf8") };
  return peer.api.requestJson<{ person: string; code: string }>("POST", path, { body });
}

export async function enrolPerson(page: Page, code: string) {
  await page.getByRole("button", { name: "Sign in" }).click();
  const codeButton = page.getByRole("button", { name: "Use your code" });
  await expect(codeButton.or(page.getByLabel("Enrolment code"))).toBeVisible();
  if (await codeButton.isVisible()) await codeButton.click();
  await page.getByLabel("Enrolment code").fill(code);
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
  await page.keyboard.press("Enter");
  await expect(page.getByRole("dialog")).toBeHidden();
}

/** `quote` is a word of the page's only text. It leaves the Comments panel open. */
export async function commentOnWord(page: Page, quote: string, text: string, replacement: string) {
  const box = await page.locator("[data-text]").evaluate((element, word) => {
    const text = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
    while (text.nextNode() && !text.currentNode.textContent!.includes(word));
    const offset = text.currentNode.textContent!.indexOf(word);
    const range = new Range();
    range.setStart(text.currentNode, offset);
    range.setEnd(text.currentNode, offset + word.length);
    const { x, y, width, height } = range.getBoundingClientRect();
    return { x: x + width / 2, y: y + height / 2 };
  }, quote);
  await page.mouse.dblclick(box.x, box.y);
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
