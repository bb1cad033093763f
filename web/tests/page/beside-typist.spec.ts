/** Enter, Backspace and new blocks beside a colleague who is typing. Requests stand for the colleague. */
import type { Route } from "@playwright/test";
import { test, type OpenSection } from "./open-section";
import { clickAction, createParagraph, expectTexts } from "./support";

/** Returns a function that appends to the paragraph `text` as another user. */
async function createAppender({ peer }: OpenSection, text: string) {
  const node = await peer.findNodeId(text);
  let offset = text.length;
  return async (insert: string) => {
    await peer.submitEdit("Bo", { op: "text", node, offset, insert });
    offset += insert.length;
  };
}

for (const [seenKeys, laterKeys] of [
  ["", " Tighten to 1250 Nm"],
  [" Tighten to ", "1250 Nm"],
  [" Tighten to 12", "50 Nm"],
] as const) {
  test(`End and Enter after "${seenKeys}" split nothing that arrived in between`, async ({
    openSection,
  }) => {
    const section = await openSection(createParagraph("Open it."));
    const { page } = section;
    await page.clock.setFixedTime(Date.now());
    const appendText = await createAppender(section, "Open it.");
    if (seenKeys) await appendText(seenKeys);
    await expectTexts(page, [`Open it.${seenKeys}`]);
    await section.selectText(`Open it.${seenKeys}|`);
    await appendText(laterKeys);
    await expectTexts(page, ["Open it. Tighten to 1250 Nm"]);

    await page.keyboard.type("\nUse M8");

    await expectTexts(page, ["Open it. Tighten to 1250 Nm", "Use M8"]);
  });
}

test("a caret after an unfinished word stays after that word", async ({ openSection }) => {
  const section = await openSection(createParagraph("Tighten to"));
  const { page } = section;
  await page.clock.setFixedTime(Date.now());
  const appendText = await createAppender(section, "Tighten to");
  await appendText(" 12");
  await expectTexts(page, ["Tighten to 12"]);
  await section.selectText("Tighten to 12|");
  await appendText("50");
  await expectTexts(page, ["Tighten to 1250"]);

  await page.keyboard.type(" Nm");

  await expectTexts(page, ["Tighten to 1250 Nm"]);
});

test("keys after an unsaved split follow it behind a word that has grown", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("Tighten to 125"));
  const { page } = section;
  const appendText = await createAppender(section, "Tighten to 125");
  await section.selectText("Tighten to 1|25");
  let holdRequest!: (route: Route) => void;
  const heldRequest = new Promise<Route>((resolve) => (holdRequest = resolve));
  await page.route("**/edits", holdRequest, { times: 1 });
  await page.keyboard.type("\nIn\nOr");
  const route = await heldRequest;

  await appendText("0 Nm");
  await route.continue();

  await section.expectExport("para:Tighten to 1250", "para:In", "para:Or Nm");
});

test("typing keeps an empty paragraph that a colleague has replaced by steps", async ({
  openSection,
  openEditor,
}) => {
  const section = await openSection(createParagraph("First"), createParagraph(""));
  const colleague = await openEditor(section.peer, "Bo", section.id);
  for (const page of [section.page, colleague]) await page.locator("[data-text]").last().click();
  await clickAction(colleague, "Steps");
  await colleague.keyboard.type("Drain it.");
  await expectTexts(section.page, ["First", "", "Drain it."]);

  await section.page.keyboard.type("Close it.");

  await section.expectExport("para:First", "para:Close it.", "procedure:", " step:Drain it.");
});
