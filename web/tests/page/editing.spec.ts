import { expect, test, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import { clickAction, createManual, createParagraph, createTable } from "./support";
import { describeExport, expectGrid, expectTexts, getText } from "./support";
import { pasteData, placeCaret, pressKey } from "./support";

test("types, splits, joins and formats, and keeps unknown markup", async ({
  startPeers,
  openEditor,
}) => {
  const marks = [{ from: 0, to: 5, type: "partnumber", attributes: { vendor: "x" } }];
  const [first, second] = await startPeers(
    createManual({ type: "para", text: "Drain the pump", marks }),
  );
  const node = await first.findNodeId("Drain the pump");
  const page = await openEditor(first, "Ann", node);
  await placeCaret(page, node, 9);
  await page.keyboard.type(" tank\n<b>");
  await expect.poll(async () => (await first.api.getNode(node)).text).toBe("Drain the tank");
  await expectTexts(page, ["Drain the tank", "<b> pump"]);
  await page.keyboard.press("Control+b");
  await page.keyboard.type("big");
  await pressKey(page, "Shift+ArrowLeft", 2);
  await page.keyboard.press("Control+i");
  await page.keyboard.press("Home");
  await page.keyboard.press("Backspace");
  await expectTexts(page, ["Drain the tank<b>big pump"]);
  await waitForConvergence(first, second);
  expect((await second.api.getNode(node)).marks).toEqual([
    ...marks,
    { from: 17, to: 20, type: "emphasis", attributes: { role: "bold" } },
    { from: 18, to: 20, type: "emphasis", attributes: {} },
  ]);
  await expect(page.locator(".ProseMirror b")).toHaveCount(0);
});

for (const source of ["an emoji picker", "an input method"]) {
  test(`text from ${source} replaces a selection across blocks`, async ({
    startPeers,
    openEditor,
  }) => {
    const blocks = [createParagraph("Drain"), { type: "warning", text: "Hot oil" }];
    const [peer] = await startPeers(createManual(...blocks), 1);
    const page = await openEditor(peer, "Ann", await peer.findNodeId("Pumps"));
    await placeCaret(page, await peer.findNodeId("Drain"), 3);
    await pressKey(page, "Shift+ArrowRight", 7);
    const input = await page.context().newCDPSession(page);
    for (const text of source === "an input method" ? ["に", "にほ"] : []) {
      await input.send("Input.imeSetComposition", {
        text,
        selectionStart: text.length,
        selectionEnd: text.length,
      });
    }
    await input.send("Input.insertText", { text: "日本" });
    await expectTexts(page, ["Dra日本", "oil"]);
  });
}

test("builds steps, a warning and a heading by keyboard", async ({ startPeers, openEditor }) => {
  const [first] = await startPeers(createManual(createParagraph("Intro")));
  const section = await first.findNodeId("Pumps");
  const page = await openEditor(first, "Ann", section);
  await placeCaret(page, await first.findNodeId("Intro"));
  const runAction = async (index: number) => {
    await page.keyboard.press("Escape");
    await pressKey(page, "ArrowRight", index);
    await page.keyboard.press("Enter");
  };
  await runAction(7);
  await page.keyboard.type("Stop\nVent\nTag");
  await page.keyboard.press("Alt+ArrowUp");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Control+Enter");
  await runAction(11);
  await page.keyboard.type("Hot");
  await runAction(6);
  await page.keyboard.type("Seals\nInspect");
  await waitUntilSaved(page);
  expect(await describeExport(first, section)).toEqual([
    ...["para:Intro", "procedure:", " step:Stop", "  step:Tag", " step:Vent"],
    ...["warning:Hot", "section:Seals", " para:Inspect"],
  ]);
});

test("pastes a word processor's and a spreadsheet's structure", async ({
  startPeers,
  openEditor,
}) => {
  const [first] = await startPeers(createManual(createParagraph("Intro"), createTable(["a", "b"])));
  const section = await first.findNodeId("Pumps");
  const page = await openEditor(first, "Ann", section);
  await placeCaret(page, await first.findNodeId("a"));
  await pasteData(page, "text/plain", "1\t2\r\n3\t4\r\n");
  await expectGrid(page, [
    ["1", "2"],
    ["3", "4"],
  ]);
  await placeCaret(page, await first.findNodeId("Intro"));
  const createItem = (level: number, marker: string, text: string) =>
    `<p style="mso-list:l0 level${level} lfo1"><span style="mso-list:Ignore">${marker}</span>${text}</p>`;
  await pasteData(
    page,
    "text/html",
    `<p>Use <b>new</b> seals<script>throw 1</script><iframe>x</iframe></p>
    ${createItem(1, "1.", "Stop")}${createItem(2, "a.", "Tag")}
    <table><tr><td colspan=2>Bolt<tr><td>M8<td>25</table><h2>Tools</h2><ul><li>Key</ul>`,
  );
  await expectGrid(page, [["Bolt"], ["M8", "25"], ["1", "2"], ["3", "4"]]);
  await expect(page.locator("td[colspan='2']")).toHaveText("Bolt");
  await expect(page.locator(".ProseMirror strong")).toHaveText("new");
  const lines = await describeExport(first, section);
  expect(lines.slice(0, 5)).toEqual([
    "para:Intro",
    "para:Use new seals",
    "procedure:",
    " step:Stop",
    "  step:Tag",
  ]);
  expect(lines.slice(-10, -6)).toEqual([
    "section:Tools",
    " itemizedlist:",
    "  listitem:Key",
    " table:",
  ]);
});

test("cut and paste keeps a cross-reference, which opens its target", async ({
  startPeers,
  openEditor,
}) => {
  const [first] = await startPeers(createManual(createParagraph("Other")));
  const section = await first.findNodeId("Pumps");
  const attributes = { "keel-object": "", "keel-target": await first.findNodeId("Valves") };
  const node = {
    type: "para",
    text: "See \uFFFC.",
    marks: [{ from: 4, to: 5, type: "xref", attributes }],
  };
  const { created } = await first.submitEdit("Bo", { op: "insert", parent: section, node });
  const page = await openEditor(first, "Ann", section);
  await getText(page, created[0]!).click();
  await page.keyboard.press("Shift+Home");
  await page.keyboard.press("Control+x");
  await placeCaret(page, await first.findNodeId("Other"));
  await page.keyboard.press("Control+v");
  await expect(page.locator("[data-text]").first()).toHaveText(/^OtherSee .*Valves”\.$/);
  await page.locator(".page-reference").click();
  await expectTexts(page, ["Close the valve."]);
});

test("the browser's Back leaves a section while the caret is in it", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(createManual(createParagraph("Drain")), 1);
  const node = await peer.findNodeId("Drain");
  const page = await openEditor(peer, "Ann", await peer.findNodeId("Valves"));
  await expectTexts(page, ["Close the valve."]);
  await page.evaluate((id) => (location.hash = `#node=${id}`), node);
  await placeCaret(page, node);
  await page.goBack();
  await expectTexts(page, ["Close the valve."]);
  await placeCaret(page, await peer.findNodeId("Close the valve."));
  await page.keyboard.type("!");
  await expectTexts(page, ["Close the valve.!"]);
});

test("a row and a concurrent column keep values under their headings", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(
    createManual(createTable(["Bolt", "Torque"], ["M8", "25"])),
  );
  const cell = await first.findNodeId("25");
  const [ann, bo] = [await openEditor(first, "Ann", cell), await openEditor(second, "Bo", cell)];
  await second.api.setOnline(false);
  await placeCaret(ann, cell);
  await ann.keyboard.press("Tab");
  await ann.keyboard.type("M10");
  await ann.keyboard.press("Tab");
  await ann.keyboard.type("50");
  await placeCaret(bo, await first.findNodeId("Bolt"));
  await clickAction(bo, "Insert column right");
  await waitUntilSaved(bo);
  await bo.keyboard.press("Tab");
  await bo.keyboard.type("Grade");
  await second.api.setOnline(true);
  const merged = [
    ["Bolt", "Grade", "Torque"],
    ["M8", "", "25"],
    ["M10", "", "50"],
  ];
  await expectGrid(ann, merged);
  await expectGrid(bo, merged);
  await clickAction(bo, "Merge down");
  await expectGrid(ann, [merged[0]!, ["M8", "25"], merged[2]!]);
  await clickAction(bo, "Delete row");
  await expectGrid(ann, [["M8", "Grade", "25"], merged[2]!]);
  await placeCaret(bo, cell);
  await clickAction(bo, "Delete column");
  await expectGrid(bo, [
    ["M8", "Grade"],
    ["M10", ""],
  ]);
  await expect(ann.getByTestId("page-banner")).toContainText("Bo deleted this cell");
  await expect(bo.getByTestId("page-banner")).toHaveCount(0);
  await bo.keyboard.press("Control+z");
  await expectGrid(ann, [["M8", "Grade", "25"], merged[2]!]);
});

test("renders a long table only near the viewport", async ({ startPeers, openEditor }) => {
  const rows = Array.from({ length: 3000 }, (_, index) => [`part ${index}`, "x"]);
  const [first] = await startPeers(createManual(createTable(...rows)));
  const [middle, last] = [await first.findNodeId("part 1500"), await first.findNodeId("part 2999")];
  const page = await openEditor(first, "Ann", middle);
  await placeCaret(page, middle);
  await page.locator(".page-scroller").evaluate((scroller) => scroller.scrollTo(0, 1e7));
  await expect(getText(page, last)).toBeInViewport();
  expect(await page.locator(".ProseMirror tr").count()).toBeLessThan(200);
  await page.keyboard.type(" kept");
  await expect(getText(page, middle)).toHaveText("part 1500 kept");
  await expect(getText(page, middle)).toBeInViewport();
  await page.keyboard.press("Control+a");
  await page.keyboard.press("Control+x");
  await expect(page.getByTestId("notices")).toContainText("Nothing was copied");
  await expect(getText(page, middle)).toHaveText("part 1500 kept");
});

test("continues an imported step, and inserts a cross-reference by keyboard", async ({
  startPeers,
  openEditor,
}) => {
  const step = { type: "step", children: [createParagraph("Stop")] };
  const [first] = await startPeers(createManual({ type: "procedure", children: [step] }));
  const section = await first.findNodeId("Pumps");
  const page = await openEditor(first, "Ann", section);
  await placeCaret(page, await first.findNodeId("Stop"));
  await page.keyboard.type("\n\nSee ");
  await page.keyboard.press("Control+Shift+L");
  await page.getByRole("dialog").getByRole("combobox").fill("Valves");
  await expect(page.getByRole("option").first()).toContainText("Valves");
  await page.keyboard.press("Enter");
  await expect(page.locator(".page-reference")).toHaveText("Section 1.2, “Valves”");
  await page.keyboard.type(".");
  await waitUntilSaved(page);
  expect(await describeExport(first, section)).toEqual([
    "procedure:",
    " step:",
    "  para:Stop",
    " step:See \uFFFC.",
  ]);
});
