import { LOST_UNDO_MESSAGE } from "../../src/common/page-contract";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { expectRows, getRow, SMALL_MANUAL } from "../support/shell";
import { clickAction, createManual, createParagraph, createTable } from "./support";
import { describeExport, expectTexts, placeCaret, pressKey, readTexts } from "./support";

test("undo and redo reach the steps from before a crash", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(createManual(createParagraph("Drain")), 1);
  const node = await peer.findNodeId("Drain");
  const page = await openEditor(peer, "Ann", node);
  await placeCaret(page, node);
  await page.keyboard.type(" it\nVent");
  await expectTexts(page, ["Drain it", "Vent"]);
  await peer.kill();
  await placeCaret(page, node);
  await page.keyboard.insertText(" twice");
  await peer.start();
  await expectTexts(page, ["Drain it twice", "Vent"]);
  const undoButton = page.getByRole("button", { name: "Undo", exact: true });
  await pressKey(page, "Control+z", 20);
  await expectTexts(page, ["Drain"]);
  await expect(undoButton).toBeDisabled();
  await peer.kill();
  await peer.start();
  await pressKey(page, "Control+y", 20);
  await expectTexts(page, ["Drain it twice", "Vent"]);
});

test("undo says that it ends at a step that the peer no longer has", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(createManual(createParagraph("Drain")), 1);
  const node = await peer.findNodeId("Drain");
  const page = await openEditor(peer, "Ann", node);
  await placeCaret(page, node);
  // The peer keeps the inverse of an edit without a key only until it stops.
  await page.route("**/edits", (route) => {
    const headers = route.request().headers();
    delete headers["idempotency-key"];
    return route.continue({ headers });
  });
  await page.keyboard.type(" it\nVent");
  await expectTexts(page, ["Drain it", "Vent"]);
  await peer.kill();
  await peer.start();
  await page.keyboard.press("Control+z");
  await expect(page.getByTestId("notices")).toContainText(LOST_UNDO_MESSAGE);
  await expect(page.getByRole("button", { name: "Undo", exact: true })).toBeDisabled();
  await expectTexts(page, ["Drain it", "Vent"]);
});

test("the outline's undo reaches a command from before a crash", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ann");
  await getRow(page, "3 Deck").click();
  await page.keyboard.press("Alt+Shift+ArrowUp");
  await expectRows(page, ["Manual", "1 Hull", "2 Deck", "3 Engine"]);
  await peer.kill();
  await peer.start();
  await page.keyboard.press("Control+z");
  await expectRows(page, ["Manual", "1 Hull", "2 Engine", "3 Deck"]);
});

test("one undo restores a column that took several edits to delete, after a crash too", async ({
  startPeers,
  openEditor,
}) => {
  const rows = Array.from({ length: 700 }, (_, index) => [`part ${index}`, `bin ${index}`]);
  const [peer] = await startPeers(createManual(createTable(...rows)), 1);
  const [section, cell] = [await peer.findNodeId("Pumps"), await peer.findNodeId("part 350")];
  const initial = await describeExport(peer, section);
  const page = await openEditor(peer, "Ann", cell);
  await placeCaret(page, cell);
  await clickAction(page, "Delete column");
  const withoutColumn = initial.filter((line) => !line.includes("part"));
  for (const expected of [withoutColumn, initial, withoutColumn]) {
    await waitUntilSaved(page);
    expect(await describeExport(peer, section)).toEqual(expected);
    await peer.kill();
    await peer.start();
    await page.keyboard.press(expected === initial ? "Control+y" : "Control+z");
  }
});

test("keys that are pressed before the result of an undo arrives act on that result", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(createManual(createParagraph("Set 50 Nm")), 1);
  const node = await peer.findNodeId("Set 50 Nm");
  const page = await openEditor(peer, "Ann", node);
  await placeCaret(page, node, 4);
  await pressKey(page, "Shift+ArrowRight", 2);
  await page.keyboard.press("Delete");
  await expectTexts(page, ["Set  Nm"]);
  // The page's timers stand still, so the wait for the result cannot time out on a slow machine.
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 60_000);
  // The undo selects "50" again, and each key depends on the result of the one before.
  const keys = "Control+z ArrowRight Backspace 5 Home Control+Delete U s e Enter Control+z !";
  const boundaryKeys = "Control+End . Control+Home A";
  for (const key of `${keys} ${boundaryKeys}`.split(" ")) await page.keyboard.press(key);
  expect(await readTexts(page)).toEqual(["Set  Nm"]);
  await page.clock.resume();
  await expectTexts(page, ["Use! 55 Nm."]);
  await expect(page.locator(".ProseMirror h1")).toHaveText("APumps");
});

test("keys do not wait for an undo while the peer is stopped", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(createManual(createParagraph("Drain")), 1);
  const node = await peer.findNodeId("Drain");
  const page = await openEditor(peer, "Ann", node);
  await placeCaret(page, node);
  await page.keyboard.insertText(" it");
  await expectTexts(page, ["Drain it"]);
  await peer.kill();
  await page.keyboard.press("Control+z");
  await page.keyboard.type(" now");
  await expect.poll(() => readTexts(page)).toEqual(["Drain now"]);
  await peer.start();
  await expectTexts(page, ["Drain now"]);
  await expect(page.locator(".page-conflict")).toHaveCount(0);
});

test("an undo that the stopped peer must compute says so", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(createManual(createParagraph("Set 50")), 1);
  const node = await peer.findNodeId("Set 50");
  const page = await openEditor(peer, "Ann", node);
  await placeCaret(page, node);
  await page.keyboard.press("Backspace");
  await expectTexts(page, ["Set 5"]);
  await peer.kill();
  await page.keyboard.press("Control+z");
  await expect(page.getByTestId("notices")).toContainText("The undo is not shown");
});
