import type { Page } from "@playwright/test";
import { activateWindow } from "../page/support";
import { expect, test } from "../support/fixtures";
import {
  createSection,
  editConcurrently,
  expectOpenSection,
  expectRows,
  getRow,
  indexNodes,
  pressKeys,
  SMALL_MANUAL,
} from "../support/shell";

async function enterTitle(page: Page, title: string): Promise<void> {
  await expect(page.getByRole("textbox", { name: "Title", exact: true })).toBeFocused();
  await page.keyboard.type(title);
  await page.keyboard.press("Enter");
}

test("the keyboard inserts, renames, moves, indents, splits, deletes and undoes", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const [page, observer] = await Promise.all([openEditor(first, "Ada"), openEditor(second, "Ben")]);
  await expectRows(page, ["Manual", "1 Hull", "2 Engine", "3 Deck"]);
  await activateWindow(page);
  await pressKeys(page, "Control+k", "F6", "ArrowDown", "Control+Enter");
  await enterTitle(page, "Rudder");
  await expectRows(observer, ["Manual", "1 Hull", "2 Rudder", "3 Engine", "4 Deck"]);

  await pressKeys(page, "Alt+Shift+ArrowDown", "Alt+Shift+ArrowDown", "Alt+Shift+ArrowUp", "F2");
  await enterTitle(page, "Steering");
  await expectRows(observer, ["Manual", "1 Hull", "2 Engine", "3 Steering", "4 Deck"]);

  await pressKeys(page, "Alt+Shift+ArrowRight");
  await expectRows(page, [
    "Manual",
    "1 Hull",
    "2 Engine",
    "2.1 Injectors",
    "2.2 Coolers",
    "2.3 Steering",
    "3 Deck",
  ]);
  await pressKeys(page, "ArrowUp", "Alt+Enter");
  await enterTitle(page, "Aft");
  await pressKeys(page, "ArrowRight", "End", "ArrowUp", "Alt+Shift+ArrowLeft");
  const expected = [
    "Manual",
    "1 Hull",
    "2 Engine",
    "2.1 Injectors",
    "3 Aft",
    "3.1 Coolers",
    "4 Steering",
    "5 Deck",
  ];
  await expectRows(page, expected);

  await pressKeys(page, "Delete");
  await expectRows(observer, ["Manual", "1 Hull", "2 Engine", "3 Aft", "4 Deck"]);
  await expect(getRow(page, "4 Deck")).toHaveAttribute("aria-selected", "true");
  await pressKeys(page, "Control+z");
  await expectRows(page, expected);
  await pressKeys(page, "Control+y");
  await expectRows(observer, ["Manual", "1 Hull", "2 Engine", "3 Aft", "4 Deck"]);
});

test("the menu moves a section to one found by search, and refuses a cycle", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL);
  const page = await openEditor(peer, "Ada");
  const moveInto = async (title: string) => {
    await page.getByRole("menuitem", { name: "Move to…" }).click();
    await page.getByRole("dialog").getByRole("combobox").fill(title);
    await page.keyboard.press("Enter");
  };
  await getRow(page, "1 Hull").click({ button: "right" });
  await moveInto("Anodes");
  await expect(page.getByTestId("notices")).toContainText("cannot be moved into itself");
  await pressKeys(page, "End", "Shift+F10");
  await moveInto("Anodes");
  await expect(getRow(page, "1.2.1 Deck")).toHaveAttribute("aria-selected", "true");
  await expect(page.getByRole("tree")).toBeFocused();
});

test("drag and drop puts a section before, after or inside another", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const [page, observer] = await Promise.all([openEditor(first, "Ada"), openEditor(second, "Ben")]);
  const dragRow = (source: string, target: string, y: number) =>
    getRow(page, source).dragTo(getRow(page, target), { targetPosition: { x: 100, y } });
  await dragRow("3 Deck", "1 Hull", 3);
  await expectRows(observer, ["Manual", "1 Deck", "2 Hull", "3 Engine"]);
  await dragRow("2 Hull", "3 Engine", 25);
  await expectRows(observer, ["Manual", "1 Deck", "2 Engine", "3 Hull"]);
  await dragRow("1 Deck", "3 Hull", 14);
  await expectRows(page, ["Manual", "1 Engine", "2 Hull", "2.1 Plating", "2.2 Anodes", "2.3 Deck"]);
});

test("a long outline renders few rows and stays in position under remote inserts", async ({
  startPeers,
  openEditor,
}) => {
  const children = Array.from({ length: 20_000 }, (_, index) =>
    createSection(`Frame ${index + 1}`),
  );
  const [first, second] = await startPeers({ type: "book", label: "Manual", children });
  const page = await openEditor(first, "Ada");
  await getRow(page, "1 Frame 1").click();
  await pressKeys(page, "End");
  await expect(getRow(page, "20000 Frame 20000")).toBeInViewport();
  await page.getByRole("tree").evaluate((tree) => (tree.scrollTop = tree.scrollHeight / 2));
  await expect(getRow(page, "10005 Frame 10005")).toBeInViewport();
  expect(await page.getByRole("treeitem").count()).toBeLessThan(80);
  const bounds = await getRow(page, "10005 Frame 10005").boundingBox();
  await second.submitEdit("Ben", {
    op: "insert",
    parent: "root",
    after: null,
    node: createSection("Bow"),
  });
  await expect.poll(() => getRow(page, "10006 Frame 10005").boundingBox()).toEqual(bounds);
});

test("a copied link has no token and finds its section after a move, on another peer", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  const page = await openEditor(first, "Ada", getId("Injectors"));
  await expectOpenSection(page, "2.1 Injectors");
  await page.getByRole("button", { name: "Copy a link to this section" }).click();
  await expect(page.getByTestId("notices")).toContainText("Link copied");
  const link = await page.evaluate(() => navigator.clipboard.readText());
  expect(link + page.url()).not.toContain(first.endpoint.token);

  await second.submitEdit("Ben", { op: "move", node: getId("Injectors"), parent: getId("Anodes") });
  await expectOpenSection(page, "1.2.1 Injectors");
  await getRow(page, "3 Deck").click();
  await expectOpenSection(page, "3 Deck");
  await page.goBack();
  await expectOpenSection(page, "1.2.1 Injectors");
  const newTab = await page.context().newPage();
  await newTab.goto(link);
  await expect(getRow(newTab, "1.2.1 Injectors")).toHaveAttribute("aria-current", "page");

  const other = await openEditor(second, "Ben");
  await other.getByRole("combobox", { name: "Search the manual" }).fill(link);
  await other.keyboard.press("Enter");
  await expectOpenSection(other, "1.2.1 Injectors");
});

test("a retained section is marked, and moving it asks first", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", { op: "move", node: getId("Deck"), parent: getId("Engine") });
    await second.submitEdit("Ben", { op: "delete", node: getId("Engine") });
  });
  const page = await openEditor(first, "Ada", getId("Deck"));
  await expectRows(page, ["Manual", "1 Hull", "2 Engine (incomplete)", "2.1 Deck"]);
  await getRow(page, "2 Engine (incomplete)").click();
  await pressKeys(page, "Alt+Shift+ArrowUp");
  await page.getByRole("dialog").getByRole("button", { name: "Cancel" }).click();
  expect((await first.api.getNode(getId("Engine"))).state).toBe("retained");
  await pressKeys(page, "Alt+Shift+ArrowUp");
  await page.getByRole("dialog").getByRole("button", { name: "Restore and move" }).click();
  await expectRows(page, [
    "Manual",
    "1 Engine",
    "1.1 Injectors",
    "1.2 Coolers",
    "1.3 Deck",
    "2 Hull",
  ]);
});
