import { expect, test, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import { createManual, createParagraph, createTable, describeExport, expectTexts } from "./support";
import { pasteData, placeCaret, pressKey } from "./support";

const TEXT = "Torque the bolts";
const MANUAL = createManual(createParagraph("Intro"), createParagraph(TEXT));

test("the caret follows a split paragraph and a split section", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(MANUAL);
  const [section, node] = [await first.findNodeId("Pumps"), await first.findNodeId(TEXT)];
  const page = await openEditor(first, "Ann", section);
  await placeCaret(page, node, 11);
  await page.keyboard.type("new ");
  await expectTexts(page, ["Intro", "Torque the new bolts"]);
  await waitForConvergence(first, second);
  const { created } = await second.submitEdit("Bo", { op: "splitText", node, offset: 7 });
  await second.submitEdit("Bo", { op: "split", node: section, at: created[0]!, label: "Bolts" });
  await expect(page.locator(".ProseMirror h1")).toHaveText("Bolts");
  await page.keyboard.type("M8 ");
  await expectTexts(page, ["the new M8 bolts"]);
});

test("shows another person's name at their caret", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(MANUAL);
  const node = await first.findNodeId(TEXT);
  const [ann, bo] = [await openEditor(first, "Ann", node), await openEditor(second, "Bo", node)];
  await placeCaret(bo, node, 6);
  await bo.keyboard.type(" all");
  const readTextBeforeCaret = () =>
    ann.locator(".page-remote-caret[data-name=Bo]").evaluate((caret) => {
      const { left, top, height } = caret.getBoundingClientRect();
      const position = document.caretPositionFromPoint(left + 1, top + height / 2);
      return position?.offsetNode.textContent?.slice(0, position.offset);
    });
  await expect.poll(readTextBeforeCaret).toBe("Torque all");
});

for (const target of [TEXT, "Hull"]) {
  test(`text survives the deletion of "${target}"`, async ({ startPeers, openEditor }) => {
    const [first, second] = await startPeers(MANUAL);
    const section = await first.findNodeId("Pumps");
    const page = await openEditor(first, "Ann", section);
    await placeCaret(page, await first.findNodeId(TEXT));
    await second.submitEdit("Bo", { op: "delete", node: await second.findNodeId(target) });
    await expect(page.getByTestId("page-banner")).toContainText("Bo deleted this");
    await page.keyboard.type(" twice");
    await page.getByTestId("page-banner").getByRole("button").click();
    await expect
      .poll(() => describeExport(second, section))
      .toEqual(["para:Intro", `para:${TEXT} twice`]);
    await expect(page.getByTestId("page-banner")).toHaveCount(0);
  });
}

test("marks conflicts, and shows what a retained section is missing", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(
    createManual({ type: "warning", text: "Hot oil" }, createParagraph("Intro")),
  );
  const [section, node] = [
    await first.findNodeId("Pumps"),
    await first.findNodeId("Close the valve."),
  ];
  await second.api.setOnline(false);
  const replaceWord = (insert: string) => ({
    op: "text" as const,
    node,
    offset: 0,
    delete: 5,
    insert,
  });
  await first.submitEdit("Ann", replaceWord("Open"), { op: "move", node, parent: section });
  await second.submitEdit("Bo", replaceWord("Shut"), { op: "delete", node: section });
  const page = await openEditor(first, "Ann", section);
  await second.api.setOnline(true);
  await expect(page.locator(".page-missing")).toHaveText([/warning: Hot oil/, /paragraph: Intro/]);
  await expect(page.getByTestId("page-banner")).toContainText("incomplete");
  await expect(page.locator(".page-conflict-badge", { hasText: "Changed twice" })).toHaveText(
    /Open.*Shut|Shut.*Open/,
  );
  await page.locator(".page-missing").first().click();
  await expect(page.locator(".page-warning")).toHaveText("Hot oil");
});

test("text that is typed or pasted on a selected stub follows the preceding text", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(createManual(createParagraph("Intro")));
  const section = await first.findNodeId("Pumps");
  const node = await first.findNodeId("Close the valve.");
  await second.api.setOnline(false);
  await first.submitEdit("Ann", { op: "move", node, parent: section, after: null });
  await second.submitEdit("Bo", { op: "delete", node: section });
  await second.api.setOnline(true);
  const page = await openEditor(first, "Ann", section);
  const stub = page.locator(".page-missing");
  const selectStub = async () => {
    await page.keyboard.press("ArrowRight");
    await expect(stub).toHaveClass(/ProseMirror-selectednode/);
  };
  await expect(stub).toBeVisible();
  await placeCaret(page, node);
  await selectStub();
  await page.keyboard.type("AB");
  await expectTexts(page, ["Close the valve.AB"]);
  await selectStub();
  await pasteData(page, "text/plain", "CD");
  await expectTexts(page, ["Close the valve.ABCD"]);
});

test("undo and redo revert only one's own changes", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(createManual(createParagraph(TEXT)));
  const node = await first.findNodeId(TEXT);
  const pages = [
    await openEditor(first, "Ann", node),
    await openEditor(second, "Bo", node),
  ] as const;
  const [ann, bo] = pages;
  const expectBoth = (text: string) => Promise.all(pages.map((page) => expectTexts(page, [text])));
  await placeCaret(ann, node);
  await ann.keyboard.insertText(" evenly");
  await expectBoth("Torque the bolts evenly");
  await placeCaret(bo, node, 0);
  await pressKey(bo, "Shift+ArrowRight", 6);
  await bo.keyboard.insertText("Fasten");
  await expectBoth("Fasten the bolts evenly");
  await ann.keyboard.press("Control+z");
  await expectBoth("Fasten the bolts");
  await ann.keyboard.press("Control+y");
  await expectBoth("Fasten the bolts evenly");
  await second.api.setOnline(false);
  for (const page of pages) {
    await placeCaret(page, node, 7);
    await pressKey(page, "Shift+ArrowRight", 4);
    await page.keyboard.press("Delete");
    await expectTexts(page, ["Fasten bolts evenly"]);
    await page.keyboard.press("Control+z");
    await waitUntilSaved(page);
  }
  await second.api.setOnline(true);
  await waitForConvergence(first, second);
  await expectBoth("Fasten the bolts evenly");
});

test("surrogate pairs stay whole through a restart", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(createManual(createParagraph("🐈")));
  const node = await first.findNodeId("🐈");
  const page = await openEditor(first, "Ann", node);
  await placeCaret(page, node, 0);
  await page.keyboard.insertText("😎");
  await page.keyboard.insertText("😀");
  await page.keyboard.press("Backspace");
  await expectTexts(page, ["😎🐈"]);
  const loneSurrogate = first.submitEdit("Bo", { op: "text", node, offset: 0, insert: "\uD83D" });
  await expect(loneSurrogate).rejects.toMatchObject({ status: 400 });
  await first.kill();
  await first.start();
  await waitForConvergence(first, second);
  expect(await first.exportNodes()).toEqual(await second.exportNodes());
  expect((await second.api.getNode(node)).text).toBe("😎🐈");
});

test("a composition lands once while its paragraph is edited and moved", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(MANUAL);
  const [section, node] = [await first.findNodeId("Pumps"), await first.findNodeId(TEXT)];
  const page = await openEditor(first, "Ann", section);
  await placeCaret(page, node, 11);
  const input = await page.context().newCDPSession(page);
  const composeText = (text: string) =>
    input.send("Input.imeSetComposition", {
      text,
      selectionStart: text.length,
      selectionEnd: text.length,
    });
  await composeText("に");
  await second.submitEdit(
    "Bo",
    { op: "text", node, offset: 0, insert: "Now: " },
    { op: "move", node: section, parent: await second.findNodeId("Valves") },
  );
  await waitForConvergence(first, second);
  await composeText("にほん");
  expect((await first.api.getNode(node)).text).toBe(`Now: ${TEXT}`);
  await input.send("Input.insertText", { text: "日本" });
  await page.keyboard.type(" ");
  await expectTexts(page, ["Intro", "Now: Torque the 日本 bolts"]);
});

test("a composition in a cell without an entry creates one entry", async ({
  startPeers,
  openEditor,
}) => {
  const [first] = await startPeers(createManual(createTable(["a", "b"], ["c"])));
  const node = await first.findNodeId("c");
  const page = await openEditor(first, "Ann", node);
  await placeCaret(page, node);
  await page.keyboard.press("Tab");
  const input = await page.context().newCDPSession(page);
  for (const text of ["に", "にほ", "にほん"]) {
    await input.send("Input.imeSetComposition", {
      text,
      selectionStart: text.length,
      selectionEnd: text.length,
    });
  }
  await input.send("Input.insertText", { text: "日本" });
  await expectTexts(page, ["a", "b", "c", "日本"]);
  const row = (await first.api.getNode(node)).parent!;
  expect(await describeExport(first, row)).toEqual(["entry:c", "entry:日本"]);
});

test("text typed while the peer is down is sent once, also after the tab closes", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(MANUAL);
  const [section, node] = [await first.findNodeId("Pumps"), await first.findNodeId(TEXT)];
  const page = await openEditor(first, "Ann", section);
  await placeCaret(page, node);
  // The peer saves the first key, but its answer is lost.
  const failure = page.waitForEvent("requestfailed", (request) => request.url().endsWith("/edits"));
  await page.route(
    "**/api/v1/edits",
    async (route) => {
      await route.fetch().catch(() => null);
      await first.kill();
      await route.abort();
    },
    { times: 1 },
  );
  await page.keyboard.type("!");
  await failure;
  await page.keyboard.type(" now\nThen tag");
  await second.submitEdit("Bo", { op: "text", node, offset: 0, insert: "a) " });
  await first.start();
  await expectTexts(page, ["Intro", `a) ${TEXT}! now`, "Then tag"]);

  // This request names a revision that the restarted peer has forgotten.
  await page.route("**/api/v1/edits", (route) => route.abort());
  await placeCaret(page, node);
  await page.keyboard.type(" again");
  const [url, context] = [page.url(), page.context()];
  await page.close();
  await first.submitEdit("Bo", { op: "text", node, offset: 0, delete: 3 });
  await first.kill();
  await first.start();
  const reopened = await context.newPage();
  await reopened.goto(url);
  await expectTexts(reopened, ["Intro", `${TEXT}! now again`, "Then tag"]);
});

test("an unanswered edit is not repeated once its key may have expired", async ({
  startPeers,
  openEditor,
}) => {
  const [first] = await startPeers(MANUAL);
  const node = await first.findNodeId(TEXT);
  const page = await openEditor(first, "Ann", node);
  await placeCaret(page, node);
  await page.route("**/api/v1/edits", (route) => route.abort());
  const failure = page.waitForEvent("requestfailed", (request) => request.url().endsWith("/edits"));
  await page.keyboard.insertText(" twice");
  await failure;
  await page.clock.setFixedTime(Date.now() + 48 * 60 * 60 * 1000);
  await expect(page.getByTestId("notices")).toContainText("Your text: “ twice”");
  await expectTexts(page, ["Intro", TEXT]);
});

test("two people who join the same paragraphs while apart get the text once", async ({
  startPeers,
  openEditor,
}) => {
  const peers = await startPeers(MANUAL);
  const [section, node] = [await peers[0].findNodeId("Pumps"), await peers[0].findNodeId(TEXT)];
  const pages = [await openEditor(peers[0], "Ann", node), await openEditor(peers[1], "Bo", node)];
  await peers[1].api.setOnline(false);
  for (const page of pages) {
    await placeCaret(page, node, 0);
    await page.keyboard.press("Backspace");
    await expectTexts(page, [`Intro${TEXT}`]);
  }
  await pages[0]!.keyboard.type(": ");
  await pages[1]!.keyboard.press("End");
  await pressKey(pages[1]!, "Backspace", 5);
  await pages[1]!.keyboard.type("nuts");
  await peers[1].api.setOnline(true);
  for (const page of pages) await expectTexts(page, ["Intro: Torque the nuts"]);
  expect(await describeExport(peers[0], section)).toEqual(["para:Intro: Torque the nuts"]);
  await expect(pages[0]!.locator("[data-action=review]")).toHaveCount(0);
});

for (const offset of [0, 11]) {
  test(`the caret at offset ${offset} follows a paragraph that someone joins`, async ({
    startPeers,
    openEditor,
  }) => {
    const [first, second] = await startPeers(MANUAL);
    const [target, node] = [await first.findNodeId("Intro"), await first.findNodeId(TEXT)];
    const page = await openEditor(first, "Ann", node);
    await placeCaret(page, node, offset);
    await second.submitEdit("Bo", { op: "joinText", node, target });
    await expectTexts(page, [`Intro${TEXT}`]);
    await page.keyboard.type("M8 ");
    await expectTexts(page, [
      `Intro${offset === 0 ? " " : TEXT.slice(0, offset)}M8 ${TEXT.slice(offset)}`,
    ]);
    await expect(page.getByTestId("page-banner")).toHaveCount(0);
  });
}

test("a warning inserted between paragraphs that someone joins is a conflict", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(MANUAL);
  const [target, node] = [await first.findNodeId("Intro"), await first.findNodeId(TEXT)];
  const parent = await first.findNodeId("Pumps");
  const page = await openEditor(first, "Ann", node);
  await second.api.setOnline(false);
  await first.submitEdit("Ann", { op: "joinText", node, target });
  await second.submitEdit("Bo", {
    op: "insert",
    parent,
    after: target,
    node: createParagraph("Hot"),
  });
  await second.api.setOnline(true);
  await expectTexts(page, ["Intro", "Hot", TEXT]);
  await page.locator("[data-action=review]").click();
  await page.getByRole("button", { name: "Keep as it is" }).click();
  await expectTexts(page, ["Intro", "Hot", TEXT]);
  await expect(page.locator("[data-action=review]")).toHaveCount(0);
});

test("the empty paragraph between two equal splits is a conflict", async ({
  startPeers,
  openEditor,
}) => {
  const peers = await startPeers(MANUAL);
  const node = await peers[0].findNodeId(TEXT);
  const page = await openEditor(peers[0], "Ann", node);
  await peers[1].api.setOnline(false);
  for (const peer of peers.slice(0, 2))
    await peer.submitEdit("Bo", { op: "splitText", node, offset: 7 });
  await peers[1].api.setOnline(true);
  await expectTexts(page, ["Intro", "Torque ", "", "the bolts"]);
  await page.locator("[data-action=review]").click();
  await page.getByRole("button", { name: "Delete the empty paragraph" }).click();
  await expectTexts(page, ["Intro", "Torque ", "the bolts"]);
});
