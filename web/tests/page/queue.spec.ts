/** What a tab has not saved is shown, sent once and whole, and never reported as saved. */
import type { Page } from "@playwright/test";
import { expect, waitUntilSaved } from "../support/fixtures";
import { expectRows, getRow, pressKeys } from "../support/shell";
import { createLine, test, type OpenSection } from "./open-section";
import {
  createParagraph,
  describeExport,
  expectTexts,
  readTexts,
  sendClipboardEvent,
} from "./support";

const EDITS_URL = "**/api/v1/edits";
const PAGES_URL = "**/api/v1/pages/*";

test("an outdated copy of the queue, as after a crash, repeats nothing", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("M8"));
  const { page } = section;
  await section.selectText("M8|");
  await page.route(EDITS_URL, (route) => route.abort());
  await page.keyboard.type(" 25\nM10 50\nM12");
  const copy = await page.evaluate(() => ({ ...localStorage }));
  await page.keyboard.type(" 85");
  await page.unrouteAll({ behavior: "wait" });
  await waitUntilSaved(page);
  await page.evaluate((entries) => void Object.assign(localStorage, entries), copy);
  await Promise.all([page.waitForResponse(EDITS_URL), page.reload()]);
  await expectTexts(page, ["M8 25", "M10 50", "M12 85"]);
  await section.expectExport("para:M8 25", "para:M10 50", "para:M12 85");
});

for (const hasLocks of [true, false]) {
  test(`an open tab sends the queue of a closed one, ${hasLocks ? "with" : "without"} Web Locks`, async ({
    openSection,
  }) => {
    const section = await openSection(createParagraph("Stop."));
    const { page, peer } = section;
    if (!hasLocks) {
      await page
        .context()
        .addInitScript(() => Reflect.deleteProperty(Navigator.prototype, "locks"));
      await page.reload();
    }
    const other = await page.context().newPage();
    await other.goto(page.url());
    for (const tab of [page, other]) await expectTexts(tab, ["Stop."]);
    await section.selectText("Stop.|");
    await peer.kill();
    await page.keyboard.type(" Lock.");
    await page.close();
    await expect(other.getByTestId("save-state")).toContainText("Not saved yet");
    await peer.start();
    await expectTexts(other, ["Stop. Lock."]);
  });
}

test("with a full disk, a reload shows the unsaved text", async ({ openSection }) => {
  const section = await openSection(createParagraph("Set 50"));
  const { page } = section;
  await section.selectText("Set 5|0", "Set 50|");
  const json = { code: "disk_full", message: "The disk is full." };
  await page.route(EDITS_URL, (route) => route.fulfill({ status: 507, json }));
  await page.keyboard.type("5\nTag");
  page.on("dialog", (dialog) => void dialog.accept());
  await page.reload();
  await expect.poll(() => readTexts(page)).toEqual(["Set 55", "Tag"]);
  await expect(page.getByTestId("save-state")).toContainText("Not saved yet");
  await page.unrouteAll({ behavior: "wait" });
  await section.expectExport("para:Set 55", "para:Tag");
});

/** Closes the tab of `section`, starts its killed peer, and opens a new tab 48 hours later. */
async function reopenAfterKeyExpiry({ page, peer }: OpenSection): Promise<Page> {
  const [url, context] = [page.url(), page.context()];
  await page.close();
  await peer.start();
  await context.clock.setFixedTime(Date.now() + 48 * 60 * 60 * 1000);
  const tab = await context.newPage();
  await tab.goto(url);
  return tab;
}

test("after a day, a number is saved whole or not at all", async ({ openSection }) => {
  const section = await openSection(createParagraph("Set 50"), createParagraph("Tag"));
  const { page, peer } = section;
  await section.selectText("Set |50", "Set 50|");
  // The request precedes the kill, because a tab sends no edit while it retries a failed read.
  await page.route(EDITS_URL, (route) => route.abort());
  await Promise.all([page.waitForRequest(EDITS_URL), pressKeys(page, "1")]);
  await peer.kill();
  await pressKeys(page, "5", "0", "Control+End", "!");
  const tab = await reopenAfterKeyExpiry(section);
  await expect(tab.getByTestId("notices")).toContainText("Your text: “150”");
  await expectTexts(tab, ["Set 50", "Tag!"]);
});

test("after a day, a number typed during a failed read is saved whole", async ({ openSection }) => {
  const section = await openSection(createParagraph("Set 50"), createParagraph("Tag"));
  const { page, peer } = section;
  await section.selectText("Set |50", "Set 50|");
  await page.route(PAGES_URL, (route) => route.abort());
  await Promise.all([
    page.waitForRequest(PAGES_URL),
    peer.submitEdit("Bo", { op: "relabel", node: section.id, label: "Bilge pumps" }),
  ]);
  await peer.kill();
  await pressKeys(page, "1", "5", "0", "Control+End", "!");
  await expectTexts(await reopenAfterKeyExpiry(section), ["Set 150", "Tag!"]);
});

test("a paste copies a step whose unsent cut was undone", async ({ openSection }) => {
  const steps = ["Stop", "Lock", "Open"].map((text) => createLine("step", text));
  const section = await openSection(createLine("procedure", "", ...steps));
  const { page } = section;
  await section.selectText("Stop|");
  await page.route(EDITS_URL, (route) => route.abort());
  await pressKeys(page, "!", "ArrowRight", "Shift+ArrowDown");
  const clipboard = await sendClipboardEvent(page, "cut", {});
  await pressKeys(page, "Control+z");
  await page.unrouteAll({ behavior: "wait" });
  await getRow(page, "1.2 Valves").click();
  await expectTexts(page, ["Close the valve."]);
  await section.selectText("Close the valve.|");
  await sendClipboardEvent(page, "paste", clipboard);
  await expectTexts(page, ["Close the valve.", "Lock"]);
  await section.expectExport("procedure:", " step:Stop!", " step:Lock", " step:Open");
});

test("a section with 220 long lists is read with a short request", async ({ openSection }) => {
  const list = createLine(
    "itemizedlist",
    "",
    ...Array.from({ length: 130 }, () => ({ type: "listitem" })),
  );
  const section = await openSection(
    createParagraph("Top"),
    ...Array.from({ length: 4 }, () =>
      createLine("note", "", ...Array.from({ length: 55 }, () => list)),
    ),
  );
  await section.selectText("Top|");
  await section.page.keyboard.type("!\nEnd");
  await expect
    .poll(async () => (await describeExport(section.peer, section.id)).slice(0, 2))
    .toEqual(["para:Top!", "para:End"]);
});

test("typing cancels a navigation that is still waiting for the peer", async ({ openSection }) => {
  const section = await openSection(createParagraph("Drain"));
  const { page, peer, id } = section;
  await expect(getRow(page, "1.2 Valves")).toBeVisible();
  await peer.kill();
  await getRow(page, "1.2 Valves").click();
  await page.locator("[data-text]").click();
  await page.keyboard.type(" it");
  await peer.start();
  await expect(page).toHaveURL(new RegExp(`#node=${id}$`));
  await page.keyboard.type(" now");
  await section.expectExport("para:Drain it now");
});

test("outline commands that wait for the peer keep their rows", async ({ openSection }) => {
  const { page, peer } = await openSection(createParagraph("Drain"));
  await getRow(page, "1.1 Pumps").click();
  await peer.kill();
  await expect(page.getByTestId("reachability")).toContainText("not answering");
  await pressKeys(page, "Alt+Shift+ArrowDown");
  await expect(page.getByTestId("save-state")).toContainText("Not saved yet");
  await pressKeys(page, "ArrowUp", "F2", "End", "!", "Enter");
  await peer.start();
  await expectRows(page, ["Manual", "1 Hull", "1.1 Valves", "1.2 Pumps!"]);

  await getRow(page, "1.1 Valves").click();
  await waitUntilSaved(page);
  await peer.kill();
  await expect(page.getByTestId("reachability")).toContainText("not answering");
  await pressKeys(page, "Delete", "Delete");
  await peer.start();
  await expect(page.getByTestId("notices")).toContainText("Nothing was changed");
  await expectRows(page, ["Manual", "1 Hull", "1.1 Pumps!"]);
});

test("a rename behind a waiting command survives a reload", async ({ openSection }) => {
  const { page, peer } = await openSection(createParagraph("Drain"));
  await expect(getRow(page, "1.2 Valves")).toBeVisible();
  await peer.kill();
  await expect(page.getByTestId("reachability")).toContainText("not answering");
  await getRow(page, "1.1 Pumps").locator(".outline-toggle").click();
  await getRow(page, "1.2 Valves").click();
  await pressKeys(page, "F2", "X", "Enter");
  const url = page.url();
  page.on("dialog", (dialog) => void dialog.accept());
  await page.goto("about:blank");
  await peer.start();
  await page.goto(url);
  await expect(getRow(page, "1.2 X")).toBeVisible();
});

for (const isFormatSaved of [false, true]) {
  test(`after a reload, a notice says whether the queued undo of ${isFormatSaved ? "saved" : "queued"} formatting is lost`, async ({
    openSection,
  }) => {
    const section = await openSection(createParagraph("Set 105"));
    const { page, peer } = section;
    let isBlocked = !isFormatSaved;
    await page.route(EDITS_URL, (route) => (isBlocked ? route.abort() : route.continue()));
    await section.selectText("Set 10|5", "Set 105|");
    await Promise.all([page.waitForRequest(EDITS_URL), page.keyboard.press("Control+b")]);
    if (isFormatSaved) await waitUntilSaved(page);
    isBlocked = true;
    // This edit is the request in flight if the formatting is saved, so the undos stay unsent.
    await page.keyboard.press("End");
    await Promise.all([page.waitForRequest(EDITS_URL), page.keyboard.type("0")]);
    await page.keyboard.press("Control+z");
    await page.keyboard.press("Control+z");
    await expect
      .poll(() => page.evaluate(() => JSON.stringify({ ...localStorage })))
      .toContain("undoneGroup");
    await page.reload();
    await expect(page.getByTestId("save-state")).toContainText("Not saved yet");
    isBlocked = false;
    await waitUntilSaved(page);
    await expectTexts(page, ["Set 105"]);
    expect(JSON.stringify(await peer.exportNodes()).includes('"bold"')).toBe(isFormatSaved);
    await expect(page.getByText("An undo in a tab that was closed")).toHaveCount(
      isFormatSaved ? 1 : 0,
    );
  });
}

test("a click runs the keys that wait for an undo on the text with that undo", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("Set 12"), createParagraph("Seal"));
  const { page } = section;
  await section.selectText("Set 12|");
  await page.keyboard.type("80");
  await waitUntilSaved(page);
  let releaseRequests = () => {};
  const requestsReleased = new Promise<void>((resolve) => (releaseRequests = resolve));
  await page.route(EDITS_URL, (route) => requestsReleased.then(() => route.continue()));

  await page.keyboard.press("Control+z");
  await page.keyboard.type("50");
  await page.locator(".ProseMirror").getByText("Seal").click();

  await expect.poll(() => readTexts(page)).toEqual(["Set 1250", "Seal"]);
  releaseRequests();
  await section.expectExport("para:Set 1250", "para:Seal");
});
