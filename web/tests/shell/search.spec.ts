import type { Operation } from "../../src/api/types";
import { DEMO_MANUAL, expect, test, waitForConvergence } from "../support/fixtures";
import {
  editConcurrently,
  expectOpenSection,
  indexNodes,
  pressKeys,
  SMALL_MANUAL,
} from "../support/shell";

test("search finds titles first, highlights the words and opens the hit", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(DEMO_MANUAL);
  const page = await openEditor(peer, "Ada");
  await expect(page.getByRole("treeitem").first()).toBeVisible();
  await pressKeys(page, "Control+k");
  await page.keyboard.type("INJECTOR fuel");
  const firstHit = page
    .getByRole("listbox", { name: "Search results" })
    .getByRole("option")
    .first();
  await expect(firstHit).toContainText("5.2 Fuel injectors");
  await expect(firstHit.locator("mark")).toHaveText(["Fuel", "injector"]);
  await pressKeys(page, "Enter");
  await expectOpenSection(page, "5.2 Fuel injectors");
  await pressKeys(page, "Control+k");
  await page.keyboard.type('"injectors fuel"');
  await expect(page.getByText("Nothing in the manual matches")).toBeVisible();
});

test("search ignores accents and follows splits, deletions and restorations", async ({
  startPeers,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  const findExcerpts = async (query: string) => {
    await waitForConvergence(first, second);
    return (await first.api.searchManual(query, 10)).items.map(({ excerpt }) => excerpt);
  };
  await second.submitEdit("Ben", { op: "delete", node: getId("Hull") });
  expect(await findExcerpts("plates")).toEqual([]);
  await second.submitEdit("Ben", { op: "restore", node: getId("Hull") });
  expect(await findExcerpts("plates")).toEqual(["Measure the plates."]);

  const node = getId("Torque to 50 Nm.");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", { op: "splitText", node, offset: 7 });
    await second.submitEdit("Ben", { op: "text", node, offset: 15, insert: " (Wärtsilä 🐈 船体)" });
  });
  for (const query of ["WARTSILA", "🐈", "船体"]) {
    expect(await findExcerpts(query)).toEqual(["to 50 Nm (Wärtsilä 🐈 船体)."]);
  }
});

test("search equals a scan of the export after random edits", async ({ startPeers }) => {
  const [first, second] = await startPeers(DEMO_MANUAL);
  let seed = 7;
  const drawIndex = (bound: number) => (seed = (seed * 48_271) % 2_147_483_647) % bound;
  const drawItem = <Item>(items: Item[]) => items[drawIndex(items.length)]!;
  for (let round = 0; round < 60; round++) {
    const nodes = (await second.exportNodes("all")).slice(1);
    const { id: node, text, state } = drawItem(nodes);
    const word = `zq${round}`;
    const operations: Operation[] = [
      { op: "text", node, offset: drawIndex(text.length + 1), insert: word },
      { op: "relabel", node, label: word },
      { op: "insert", parent: node, node: { type: "para", text: word } },
      { op: state === "deleted" ? "restore" : "delete", node },
    ];
    await second.submitEdit("Ben", drawItem(operations));
    await waitForConvergence(first, second);
    const visible = await first.exportNodes();
    const locations = await first.api.getLocations(visible.map(({ id }) => id));
    const sample = drawItem(drawItem(visible.filter((other) => other.text)).text.split(" "));
    for (const query of ["zq", word, sample.toLowerCase().replace(/[^ -~]|"/g, "") || "e"]) {
      const expected = visible.filter(
        (other, index) =>
          `${other.label} ${other.text}`.toLowerCase().includes(query) ||
          (locations[index]!.isSection && locations[index]!.number === query),
      );
      const { items } = await first.api.searchManual(query, 1000);
      expect(items.map(({ id }) => id).sort(), query).toEqual(expected.map(({ id }) => id).sort());
    }
  }
});

test("a section that opens late does not take focus from the next search", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL);
  const page = await openEditor(peer, "Ada");
  await expectOpenSection(page, "Manual");
  let releaseRequests = () => {};
  const released = new Promise<void>((resolve) => (releaseRequests = resolve));
  await page.route("**/locations", (route) => released.then(() => route.continue()));
  const field = page.getByRole("combobox", { name: "Search the manual" });
  await field.fill("wires");
  await pressKeys(page, "Enter");
  await expect(field).not.toBeFocused();
  await pressKeys(page, "Control+k");
  releaseRequests();
  await expectOpenSection(page, "3 Deck");
  await expect(page.getByRole("main").getByText("Measure the plates.")).toBeHidden();
  await page.keyboard.type("plates");
  await expect(field).toHaveValue("plates");
});
