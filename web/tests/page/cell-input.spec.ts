/** Input in a table replaces no value that its user did not select. */
import { holdReplies } from "../support/delays";
import { expect } from "../support/fixtures";
import { parseRows, test } from "./open-section";
import {
  clickAction,
  createParagraph,
  createTable,
  expectGrid,
  expectTexts,
  readTexts,
  sendClipboardEvent,
} from "./support";

const TABLE = createTable(...parseRows("M8,25", "M10,50"));

for (const [name, entry] of Object.entries({
  text: { type: "entry", text: "dry only" },
  paragraph: { type: "entry", children: [createParagraph("dry only")] },
})) {
  test(`Shift+Enter adds a line to the ${name} of a cell`, async ({ openSection }) => {
    const rows = [entry, { type: "entry", text: "50" }].map((cell) => ({
      type: "row",
      children: [cell],
    }));
    const section = await openSection({ type: "table", children: rows });
    const { page } = section;
    await section.selectText("|dry only", "dry only|");
    await page.keyboard.press("Shift+Enter");
    await page.keyboard.type("end");
    await expectTexts(page, ["dry only", "end", "50"]);
    await section.selectText("dry |only");
    await page.keyboard.press("Shift+Enter");
    await page.keyboard.type("use ");
    await expectGrid(page, [["dry use onlyend"], ["50"]]);
    await expectTexts(page, ["dry ", "use only", "end", "50"]);
  });
}

test("Shift+Enter at offset 0 of a cell adds a line above its text", async ({ openSection }) => {
  const section = await openSection(TABLE);
  const { page } = section;
  await section.selectText("|50");
  await page.keyboard.press("Shift+Enter");
  await page.keyboard.press("ArrowUp");
  await page.keyboard.type("9");
  await expectTexts(page, ["M8", "25", "M10", "9", "50"]);
});

for (const [mediaType, data] of Object.entries({
  "text/plain": "30 Nm\r\n",
  "text/html": "<table><tr><td>30 Nm</table>",
})) {
  test(`a ${mediaType} cell pasted on an empty line keeps the other lines`, async ({
    openSection,
  }) => {
    const section = await openSection(TABLE);
    const { page } = section;
    await section.selectText("25|");
    await page.keyboard.press("Shift+Enter");
    await sendClipboardEvent(page, "paste", { [mediaType]: data });
    await expectTexts(page, ["M8", "25", "30 Nm", "M10", "50"]);
  });
}

test("a quoted spreadsheet cell keeps its lines", async ({ openSection }) => {
  const section = await openSection(TABLE);
  await section.selectText("|M8");
  await sendClipboardEvent(section.page, "paste", { "text/plain": 'M6\t"25\n210"\r\n' });
  await expectTexts(section.page, ["M6", "25", "210", "M10", "50"]);
});

test("a change of cell waits for a table command while the peer is down", async ({
  openSection,
}) => {
  const section = await openSection(TABLE);
  const { page, peer } = section;
  await section.selectText("M8|");
  await peer.kill();
  await clickAction(page, "Insert row below");
  await page.keyboard.type("x\nM9");
  await expect(page.getByTestId("notices")).toContainText("waits for the table command");
  await page.locator(".ProseMirror").getByText("50").click();
  expect(await readTexts(page)).toEqual(["M8x", "25", "M10", "50"]);
  await peer.start();
  await expectGrid(page, parseRows("M8x,25", "M9,", "M10,50"));
});

test("a composition after a table command goes into its new cell", async ({ openSection }) => {
  const section = await openSection(TABLE);
  const { page } = section;
  await section.selectText("M8|");
  const replies = await holdReplies(page, "**/tables/*/edits", "");
  await clickAction(page, "Insert column right");
  await replies.held;
  await page.keyboard.press("Tab");
  const session = await page.context().newCDPSession(page);
  const setComposition = (text: string) =>
    session.send("Input.imeSetComposition", { text, selectionStart: 1, selectionEnd: 1 });
  await setComposition("ㅎ");
  await page.keyboard.insertText("한");
  await setComposition("ㄱ");
  const read = page.waitForResponse("**/pages/*");
  replies.release();
  await read;
  await setComposition("구");
  await Promise.all([session.send("Input.insertText", { text: "국" }), setComposition("ㅇ")]);
  await page.keyboard.insertText("어");
  await expectGrid(page, parseRows("M8,한국어,25", "M10,,50"));
});

test("a paste into a table says that it has not merged cells", async ({ openSection }) => {
  const section = await openSection(TABLE);
  const { page } = section;
  await section.selectText("M8|");
  const html = "<table><tr><td>M6<td rowspan=2>9<tr><td>M7</table>";
  await sendClipboardEvent(page, "paste", { "text/html": html });
  await expect(page.getByTestId("notices")).toContainText("pasted as single cells");
  await expectGrid(page, parseRows("M6,9", "M7,"));
});
