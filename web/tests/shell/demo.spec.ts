import { once } from "node:events";
import { createInterface } from "node:readline";
import type { Locator, Page } from "@playwright/test";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { spawnKeel } from "../support/peer";
import { pressKeys } from "../support/shell";

const MAX_TAB_COUNT = 30;

async function tabTo(page: Page, target: Locator, key = "Tab"): Promise<void> {
  await expect(target).toBeVisible();
  for (let count = 0; count < MAX_TAB_COUNT; count++) {
    if (await target.evaluate((element) => element === document.activeElement)) return;
    await page.keyboard.press(key);
  }
  await expect(target).toBeFocused();
}

async function toggleOffline(page: Page, expected: RegExp): Promise<void> {
  await page.keyboard.press("Control+k");
  await tabTo(page, page.getByRole("switch", { name: "Work offline" }));
  await page.keyboard.press("Space");
  await expect(page.getByTestId("reachability")).toHaveText(expected);
}

async function changeTorque(page: Page, torque: string): Promise<void> {
  await page.keyboard.press("Control+k");
  await page.keyboard.type("clamp nuts alternately\n");
  await expect(page.getByRole("textbox", { name: "Section text" })).toBeFocused();
  await pressKeys(page, "End", ...Array<string>(" Nm.".length).fill("ArrowLeft"));
  await pressKeys(page, "Backspace", "Backspace");
  await page.keyboard.type(torque);
  await waitUntilSaved(page);
}

test("in keel demo, a conflict is made and resolved by keyboard alone", async ({ browser }) => {
  const demo = spawnKeel("demo", "--peers", "2");
  const exited = once(demo, "exit");
  try {
    const pages: Page[] = [];
    for await (const line of createInterface(demo.stdout)) {
      const url = /http:\S+/.exec(line)?.[0];
      if (!url) continue;
      const page = await browser.newPage();
      await page.goto(url);
      await expect(page.getByRole("textbox", { name: "Your name" })).toBeFocused();
      await page.keyboard.type(pages.length === 0 ? "Ada\n" : "Ben\n");
      await expect(page.getByRole("dialog")).toHaveCount(0);
      if (pages.push(page) === 2) break;
    }
    const [ada, ben] = pages as [Page, Page];
    await toggleOffline(ada, /Working offline/);
    await changeTorque(ada, "64");
    await changeTorque(ben, "72");
    await toggleOffline(ada, /Connected/);
    await ada.keyboard.press("Alt+1");
    const version = ada.getByRole("complementary").getByRole("listitem").filter({ hasText: "Ben" });
    await tabTo(ada, version.getByRole("button"));
    await ada.keyboard.press("Enter");
    for (const page of pages) {
      await expect(page.locator(".page-item", { hasText: "clamp nuts" })).toHaveText(/to 72 Nm\.$/);
      await expect(page.locator(".page-conflict-badge")).toHaveCount(0);
    }
    await Promise.all(pages.map((page) => page.close()));
  } finally {
    demo.stdout.resume();
    demo.kill("SIGTERM");
    await exited;
  }
});

test("the tour of keel demo shows an approval and a change since", async ({ page }) => {
  const demo = spawnKeel("demo", "--peers", "1");
  const exited = once(demo, "exit");
  try {
    for await (const line of createInterface(demo.stdout)) {
      const url = /http:\S+/.exec(line)?.[0];
      if (url && (await page.goto(url))) break;
    }
    await page.getByRole("textbox", { name: "Your name" }).fill("Visitor");
    await page.keyboard.press("Enter");
    await page.evaluate(() => localStorage.setItem("keel.guideStep", "6"));
    await page.reload();
    const pressButton = (name: string) => page.getByRole("button", { name, exact: true }).click();
    await pressButton("Add sample people");
    await pressButton("Request approval…");
    await pressButton("Send request");
    await pressButton("Sign in as Ben");
    await pressButton("Approve…");
    await page.getByLabel("Your passphrase").fill("keel demo");
    await pressButton("Approve");
    await expect(page.getByTestId("approval-status")).toHaveText("Approved");
    await pressButton("Next");
    await pressButton("Sign in as Ada");
    await expect(page.getByRole("button", { name: "Sign out (Ada Berg)" })).toBeVisible();
    await changeTorque(page, "64");
    await expect(page.getByTestId("approval-status")).toHaveText("Changed since approval");
    await expect(page.getByRole("complementary").locator("ins").first()).toHaveText("64");

    await page.evaluate(() => localStorage.setItem("keel.guideStep", "6"));
    await pressButton("Sign out (Ada Berg)");
    await page.reload();
    await page.getByRole("button", { name: "Add sample people" }).dblclick();
    await expect(page.getByRole("button", { name: "Sign in as Ben" })).toBeVisible();
  } finally {
    demo.stdout.resume();
    demo.kill("SIGTERM");
    await exited;
  }
});
