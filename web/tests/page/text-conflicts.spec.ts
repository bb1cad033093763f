import type { Page } from "@playwright/test";
import { expect, test as base, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import { editConcurrently, openPanel } from "../support/shell";
import { createManual, createParagraph, expectTexts, placeCaret, pressKey } from "./support";

const TEXT = "Torque to 50 Nm now";

/** Ann and Bo, each with the paragraph open on their own peer. */
interface Pair {
  ann: Page;
  bo: Page;
  /** Removes `target` from the shown text with Backspace, and types `text` key by key. */
  retypeText(page: Page, target: string, text: string): Promise<void>;
  editApart(edit: () => Promise<void>): Promise<void>;
  /** Waits until both pages show `text`, and both peers export it. */
  expectText(text: string): Promise<void>;
}

const test = base.extend<{ pair: Pair }>({
  pair: async ({ startPeers, openEditor }, use) => {
    const [first, second] = await startPeers(createManual(createParagraph(TEXT)));
    const node = await first.findNodeId(TEXT);
    const [ann, bo] = [await openEditor(first, "Ann", node), await openEditor(second, "Bo", node)];
    await use({
      ann,
      bo,
      async retypeText(page, target, text) {
        const shown = (await (page === ann ? first : second).api.getNode(node)).text;
        await placeCaret(page, node, shown.indexOf(target) + target.length);
        await pressKey(page, "Backspace", target.length);
        await page.keyboard.type(text, { delay: 40 });
        await waitUntilSaved(page);
      },
      editApart: (edit) => editConcurrently(first, second, edit),
      async expectText(text) {
        for (const page of [ann, bo]) await expectTexts(page, [text]);
        await waitForConvergence(first, second);
        for (const peer of [first, second]) {
          expect((await peer.exportNodes()).find(({ id }) => id === node)!.text).toBe(text);
        }
      },
    });
  },
});

const CASES = [
  { ann: ["0", "5"], bo: ["5", "6"], chosen: "55 Nm", result: "60 Nm" },
  { ann: ["50", "55"], bo: ["50", "60"], chosen: "55 Nm", result: "60 Nm" },
  { ann: ["50 ", "55 "], bo: ["50 ", "65 "], chosen: "55 Nm", result: "65 Nm" },
  { ann: ["50 Nm", "55 Nm"], bo: ["50 Nm", "65 Nm"], chosen: "55 Nm", result: "65 Nm" },
  { ann: ["Nm", "lbf·ft"], bo: ["50", "65"], chosen: "50 lbf·ft", result: "65 Nm" },
];

for (const { ann, bo, chosen, result } of CASES) {
  const sides = [chosen, result].map((value) => `Torque to ${value} now`);
  test(`"${ann.join('" to "')}" against "${bo.join('" to "')}" is one conflict of whole texts`, async ({
    pair,
  }) => {
    await pair.editApart(async () => {
      await pair.retypeText(pair.ann, ann[0]!, ann[1]!);
      await pair.retypeText(pair.bo, bo[0]!, bo[1]!);
    });
    await pair.expectText(`Torque to ${result} now`);
    // The other person's caret can divide the mark.
    const marks = pair.bo.locator(".page-conflict");
    await expect.poll(async () => (await marks.allTextContents()).join("")).toBe(sides[1]);

    const panel = await openPanel(pair.ann, "Conflicts 1");
    await expect(panel.locator("q")).toHaveText(sides.toReversed());
    await expect(panel).toContainText(`Ann wrote ${sides[0]}`);
    await panel.getByRole("button", { name: "Use this" }).click();
    await pair.expectText(`Torque to ${chosen} now`);
    await expect(panel).toContainText("No conflicts");

    await pair.ann.keyboard.press("Control+z");
    await pair.expectText(`Torque to ${result} now`);
    await expect(panel.locator("q")).toHaveText(sides.toReversed());
  });
}

test("the same change by two people shows once", async ({ pair }) => {
  await pair.editApart(async () => {
    for (const page of [pair.ann, pair.bo]) await pair.retypeText(page, "50", "65");
  });
  await pair.expectText("Torque to 65 Nm now");
  await expect(await openPanel(pair.ann, "Conflicts")).toContainText("No conflicts");
});

test("undo leaves a number that someone has changed since, and says why", async ({ pair }) => {
  await pair.retypeText(pair.ann, "50", "65");
  await pair.expectText("Torque to 65 Nm now");
  await pair.retypeText(pair.bo, "65", "55");
  await pair.expectText("Torque to 55 Nm now");
  await pair.ann.keyboard.press("Control+z");
  await expect(pair.ann.locator("#notices")).toContainText("someone has changed it since");
  await pair.expectText("Torque to 55 Nm now");
});

test("undo reverts the restore of a version, not the typing before it", async ({ pair }) => {
  await pair.retypeText(pair.ann, "50", "65");
  const panel = await openPanel(pair.ann, "History");
  const original = panel.getByRole("listitem").filter({ hasText: TEXT });
  await original.getByRole("button", { name: "Restore this version" }).click();
  await pair.expectText(TEXT);
  await waitUntilSaved(pair.ann);
  await pair.ann.locator(".ProseMirror p").click();
  await pair.ann.keyboard.press("Control+z");
  await pair.expectText("Torque to 65 Nm now");
});

test("two people who type at one point at once get both sentences whole", async ({ pair }) => {
  const { ann, bo } = pair;
  const sentences = [" set 12 bolts.", " open 3 valves."];
  for (const page of [ann, bo]) await pair.retypeText(page, "now", "now");
  await pair.expectText(TEXT);
  for (const page of [ann, bo]) await page.keyboard.press("End");
  await Promise.all(
    [ann, bo].map((page, index) => page.keyboard.type(sentences[index]!, { delay: 40 })),
  );
  for (const page of [ann, bo]) await waitUntilSaved(page);
  for (const sentence of sentences)
    await expect(ann.locator(".ProseMirror")).toContainText(sentence);
  await expect(ann.locator(".page-conflict")).toHaveCount(0);
});

test("two people who type in one title at once both keep their text", async ({ pair }) => {
  const { ann, bo } = pair;
  for (const page of [ann, bo]) await page.locator(".ProseMirror h1").click();
  // ProseMirror reverts a move to the start of the page within 200 ms of getting the focus.
  await ann.waitForTimeout(250);
  await ann.keyboard.press("Home");
  await bo.keyboard.press("End");
  await Promise.all([
    ann.keyboard.type("Main cooling ", { delay: 25 }),
    bo.keyboard.type(" and their valves", { delay: 20 }),
  ]);
  for (const page of [ann, bo]) await waitUntilSaved(page);
  for (const page of [ann, bo]) {
    // The heading holds the badge, which names the hidden side.
    await expect(page.locator(".ProseMirror h1")).toContainText("Main cooling Pumps");
    await expect(page.locator(".ProseMirror h1")).toContainText("Pumps and their valves");
  }
});

for (const [target, text] of [
  ["50", "60"],
  ["to ", "to 1"],
] as const) {
  test(`typing at an idle caret keeps a colleague's "${text}" that the page has shown`, async ({
    pair,
  }) => {
    const node = (await pair.ann.locator("[data-text]").last().getAttribute("data-text"))!;
    await placeCaret(pair.ann, node, TEXT.indexOf("50"));
    await placeCaret(pair.bo, node, TEXT.indexOf(target) + target.length);
    await pressKey(pair.bo, "Backspace", text.startsWith(target) ? 0 : target.length);
    await pair.bo.keyboard.type(text.replace(target, ""));
    const corrected = TEXT.replace(target, text);
    await pair.expectText(corrected);
    await pair.ann.clock.setFixedTime(Date.now() + 5000);

    await pair.ann.keyboard.type("max ");

    await pair.expectText(corrected.replace("to ", "to max "));
  });
}
