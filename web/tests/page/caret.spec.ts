/** Keys act at the position that the user chose, whatever else the page draws or has shown. */
import type { Page } from "@playwright/test";
import { FORMATS } from "../../src/page/model/vocabulary";
import { expect, waitUntilSaved } from "../support/fixtures";
import { createSection, getRow, pressKeys } from "../support/shell";
import { createLine, test } from "./open-section";
import { createParagraph, expectTexts, getText, selectRange } from "./support";

const CARET_KEYS = [
  ...["Home End", "End Home", "Home Shift+End", "End Shift+Home", "Home ArrowRight"],
  ...["End ArrowLeft", "Home Shift+ArrowRight Shift+ArrowRight", "End Shift+ArrowLeft"],
  ...["Home Control+ArrowRight", "End Control+ArrowLeft"],
];

for (const { name, block, startOffsets, colleagueOffsets } of [
  {
    name: "one line",
    block: createParagraph("120"),
    startOffsets: [2],
    colleagueOffsets: [0, 1, 2, 3],
  },
  {
    name: "a listing",
    block: createLine("screen", "120\n345"),
    startOffsets: [2, 6],
    colleagueOffsets: [3, 4],
  },
  {
    name: "wrapped lines",
    block: createParagraph(`${"1".repeat(50)} ${"2".repeat(50)}`),
    startOffsets: [2, 60],
    colleagueOffsets: [50, 51],
  },
]) {
  test(`caret keys ignore a colleague's caret in ${name}`, async ({ openSection, openEditor }) => {
    const { page, peer, id } = await openSection(block);
    const node = await peer.findNodeId(block.text!);
    const setCaret = (editor: Page, offset: number) =>
      selectRange(editor, { node, field: "text", offset }, { node, field: "text", offset });
    const readOffsets = () =>
      getText(page, node).evaluate((element) => {
        const selected = getSelection()!.getRangeAt(0);
        const prefix = new Range();
        prefix.setStart(element, 0);
        prefix.setEnd(selected.startContainer, selected.startOffset);
        return `${prefix.toString().length}+${selected.toString().length}`;
      });
    const recordSelections = async () => {
      const selections: string[] = [];
      // Firefox moves the caret only in its active window.
      await page.bringToFront();
      for (const offset of startOffsets) {
        for (const keys of CARET_KEYS) {
          await setCaret(page, offset);
          await pressKeys(page, ...keys.split(" "));
          selections.push(`${keys} from ${offset}: ${await readOffsets()}`);
        }
      }
      return selections;
    };
    const expected = await recordSelections();
    const colleague = await openEditor(peer, "Bo", id);
    await expect(getText(colleague, node)).toBeVisible();
    for (const offset of colleagueOffsets) {
      const readCarets = () =>
        page
          .locator(".page-remote-caret")
          .evaluateAll((carets) => carets.map(({ outerHTML }) => outerHTML));
      const previousCarets = await readCarets();
      await setCaret(colleague, offset);
      await expect.poll(readCarets).not.toEqual(previousCarets);
      await expect(page.locator(".page-remote-caret[data-name=Bo]")).toBeVisible();
      expect.soft(await recordSelections(), `the colleague at ${offset}`).toEqual(expected);
    }
  });
}

for (const [name, firstTexts, secondTexts] of [
  ["an equal", ["Torque", "Drain oil", "Limit 120"], ["Torque", "Drain oil", "Limit 120"]],
  ["a shorter", ["Torque", "Limit 120", "Drain oil"], ["Drain oil"]],
] as const) {
  test(`the first click in ${name} section sets the caret`, async ({ startPeers, openEditor }) => {
    const sections = [createSection("One", ...firstTexts), createSection("Two", ...secondTexts)];
    const [peer] = await startPeers({ type: "book", label: "Manual", children: sections }, 1);
    const page = await openEditor(peer, "Ann");
    for (const title of ["1 One", "2 Two"]) {
      await getRow(page, title).click();
      await expect(page.locator(".ProseMirror h1")).toHaveText(title.slice(2));
      await page.locator("[data-text]", { hasText: "Drain oil" }).click({ delay: 80 });
      await expect(page.getByRole("button", { name: "Bold" })).toBeEnabled();
    }
    await page.keyboard.type(" fully");
    await expectTexts(
      page,
      secondTexts.map((text) => text.replace("oil", "oil fully")),
    );
  });
}

for (const [name, lineBreak] of Object.entries({ "CR LF": "\r\n", CR: "\r" })) {
  test(`${name} in a listing is one line break that keys do not move`, async ({ openSection }) => {
    const joinLines = (...lines: string[]) => lines.join(lineBreak);
    const section = await openSection(createLine("screen", joinLines("1 Nm at 4", "Seal", "ed")));
    const { page } = section;
    await section.selectText(joinLines("1| Nm at 4", "Seal", "ed"));
    await page.keyboard.type("2509");
    await pressKeys(page, "Backspace", "End", "0");
    await section.expectExport(joinLines("screen:1250 Nm at 40", "Seal", "ed"));
    await section.selectText(joinLines("1250 Nm at 40", "Seal", "|ed"));
    await pressKeys(page, "Backspace");
    await section.selectText(joinLines("1250 Nm at 40|", "Sealed"));
    await pressKeys(page, "Delete", "Space");
    await section.expectExport("screen:1250 Nm at 40 Sealed");
  });
}

test("a change of markup by the browser deletes no text", async ({ openSection }) => {
  const section = await openSection(
    { ...createParagraph("Do not open"), marks: [{ from: 3, to: 6, ...FORMATS.bold }] },
    createParagraph("Limit 120"),
  );
  const { page } = section;
  for (const command of ["removeFormat", "insertOrderedList", "indent", "justifyCenter"]) {
    for (const end of ["Do not open|", "Limit| 120"]) {
      await section.selectText("Do| not open", end);
      await page.evaluate((name) => document.execCommand(name), command);
      await waitUntilSaved(page);
      await expectTexts(page, ["Do not open", "Limit 120"]);
      await expect(page.locator(".ProseMirror strong")).toHaveText("not");
    }
  }
  await section.expectExport("para:Do not open", "para:Limit 120");
});

test("a superscript replaces a subscript, at the caret and in a selection", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("m"));
  const { page } = section;
  await section.selectText("m|");
  await pressKeys(page, "Control+,", "a", "Control+.", "2");
  await waitUntilSaved(page);
  await expect(page.locator(".ProseMirror sub")).toHaveText(["a"]);
  await expect(page.locator(".ProseMirror sup")).toHaveText(["2"]);
  await section.selectText("m|a2", "ma2|");
  await pressKeys(page, "Control+,");
  await waitUntilSaved(page);
  await expect(page.locator(".ProseMirror sub")).toHaveText(["a2"]);
  await expect(page.locator(".ProseMirror sup")).toHaveCount(0);
});
