/** A paste moves the nodes that its cut has deleted, or else copies them. It never loses them. */
import type { Page } from "@playwright/test";
import { failRequests } from "../support/delays";
import { expect, waitUntilSaved } from "../support/fixtures";
import { getRow, pressKeys } from "../support/shell";
import { createLine, OpenSection, test } from "./open-section";
import { describeExport, expectTexts, placeCaret, readTexts, sendClipboardEvent } from "./support";

const EDITS_URL = "**/api/v1/edits";
const PROCEDURE = createLine(
  "procedure",
  "",
  ...["Stop", "Lock", "Open"].map((text) => createLine("step", text)),
);

type Clipboard = Record<string, string>;

const ACTIONS: Record<string, (page: Page, clipboard: Clipboard) => Promise<unknown>> = {
  paste: async (page, clipboard) => {
    await page.locator(".ProseMirror").getByText("Stop", { exact: true }).click();
    await page.keyboard.press("Home");
    await sendClipboardEvent(page, "paste", clipboard);
  },
  undo: (page) => page.keyboard.press("Control+z"),
  redo: (page) => page.keyboard.press("Control+y"),
};

for (const [actions, isMoved] of [
  ["paste undo", true],
  ["undo redo", true],
  ["paste undo undo redo", true],
  ["paste undo paste undo", true],
  ["paste paste undo undo", true],
  ["paste undo redo", false],
  ["paste undo undo", false],
  ["paste paste undo", false],
] as const) {
  test(`after cut ${actions}, a paste ${isMoved ? "moves" : "copies"} the step`, async ({
    openSection,
  }) => {
    const section = await openSection(PROCEDURE);
    const { page, peer } = section;
    const original = await peer.findNodeId("Lock");
    const target = await peer.findNodeId("Valves");
    await section.selectText("|Lock", "|Open");
    const clipboard = await sendClipboardEvent(page, "cut", {});
    for (const action of actions.split(" ")) {
      await waitUntilSaved(page);
      await ACTIONS[action]!(page, clipboard);
    }
    await waitUntilSaved(page);
    await getRow(page, "1.2 Valves").click();
    await expectTexts(page, ["Close the valve."]);
    await section.selectText("Close the valve.|");

    await sendClipboardEvent(page, "paste", clipboard);

    await expectTexts(page, ["Close the valve.", "Lock"]);
    expect(await describeExport(peer, target)).toContain(" step:Lock");
    const steps = (await peer.exportNodes()).filter(({ text }) => text === "Lock");
    expect(steps.map(({ id }) => id === original)).toEqual(isMoved ? [true] : [true, false]);
    const query = { exact: true };
    expect(await peer.api.requestJson("GET", "/conflicts/count", { query })).toMatchObject({
      count: 0,
    });
  });
}

for (const cause of ["a colleague's restore", "a skipped redo"]) {
  test(`a paste copies the cut step that is live after ${cause}`, async ({ openSection }) => {
    const section = await openSection(PROCEDURE);
    const { page, peer } = section;
    const [node, target] = [await peer.findNodeId("Lock"), await peer.findNodeId("Valves")];
    const submitOperation = (operation: object) =>
      peer.api.requestJson("POST", "/edits", { body: { author: "Ben", operations: [operation] } });
    const isRestored = cause === "a colleague's restore";
    await section.selectText("|Lock", "|Open");
    const clipboard = await sendClipboardEvent(page, "cut", {});
    for (const action of isRestored ? ["paste", "undo"] : ["undo"]) {
      await waitUntilSaved(page);
      await ACTIONS[action]!(page, clipboard);
    }
    await waitUntilSaved(page);
    if (isRestored) await submitOperation({ op: "restore", node });
    await submitOperation({ op: "text", node, offset: 4, delete: 0, insert: " it" });
    await expectTexts(page, ["Stop", "Lock it", "Open"]);
    if (!isRestored) {
      await page.keyboard.press("Control+y");
      await expect(page.getByTestId("notices")).toContainText("left as it is");
    }
    await getRow(page, "1.2 Valves").click();
    await expectTexts(page, ["Close the valve."]);
    await section.selectText("Close the valve.|");

    await sendClipboardEvent(page, "paste", clipboard);

    await expectTexts(page, ["Close the valve.", "Lock"]);
    expect(await describeExport(peer, target)).toContain(" step:Lock");
    await section.expectExport("procedure:", " step:Stop", " step:Lock it", " step:Open");
  });
}

for (const firstSender of ["cutting", "pasting"]) {
  test(`another tab pastes an unsaved step, and the ${firstSender} tab saves first`, async ({
    openSection,
  }) => {
    const section = await openSection(PROCEDURE);
    const { page, peer } = section;
    const [original, target] = [await peer.findNodeId("Lock"), await peer.findNodeId("Valves")];
    const otherTab = await page.context().newPage();
    await otherTab.goto(`${peer.endpoint.editorUrl}&node=${target}`);
    await expectTexts(otherTab, ["Close the valve."]);
    await page.bringToFront();
    await placeCaret(page, await peer.findNodeId("Stop"));
    const faults = [];
    for (const tab of [page, otherTab])
      faults.push({ tab, ...(await failRequests(tab, EDITS_URL)) });
    await pressKeys(page, "Enter", "5");
    await expect.poll(() => readTexts(page)).toEqual(["Stop", "5", "Lock", "Open"]);
    await pressKeys(page, "Home", "Shift+ArrowDown", "Shift+ArrowDown");
    const clipboard = await sendClipboardEvent(page, "cut", {});
    await otherTab.bringToFront();
    const hasCut = (key: string) =>
      Object.values(localStorage).some((value) => String(value).includes(key));
    await otherTab.waitForFunction(hasCut, clipboard["application/x-keel-cut"]!);
    await new OpenSection(otherTab, peer, target).selectText("Close the valve.|");
    await sendClipboardEvent(otherTab, "paste", clipboard);

    for (const { tab, release } of firstSender === "cutting" ? faults : faults.toReversed()) {
      release();
      await waitUntilSaved(tab);
    }

    expect(await describeExport(peer, target)).toEqual([
      "para:Close the valve.",
      "procedure:",
      " step:5",
      " step:Lock",
    ]);
    await section.expectExport("procedure:", " step:Stop", " step:Open");
    expect((await peer.api.getNode(original)).state).toBe("live");
  });
}

test("after an undone paste and a reload, a paste moves the step", async ({ openSection }) => {
  const section = await openSection(PROCEDURE);
  const { page, peer } = section;
  const original = await peer.findNodeId("Lock");
  await section.selectText("|Lock", "|Open");
  const clipboard = await sendClipboardEvent(page, "cut", {});
  for (const action of ["paste", "undo"]) {
    await waitUntilSaved(page);
    await ACTIONS[action]!(page, clipboard);
  }
  await waitUntilSaved(page);
  await page.reload();

  await ACTIONS.paste!(page, clipboard);

  await expectTexts(page, ["Lock", "Stop", "Open"]);
  const { state } = await peer.api.getNode(original);
  test.fail(true, "Only the tab that undid the paste resumes the cut.");
  expect(state).toBe("live");
});
