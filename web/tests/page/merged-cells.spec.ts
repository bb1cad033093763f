/** A value reaches no row of a merged cell in which its author did not see it. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { openPanel, pressKeys } from "../support/shell";
import { test, type OpenSection } from "./open-section";
import { clickAction, createTable } from "./support";

const TABLE = createTable(["M8", "25"], ["M12", ""]);

/** The peer saves `colleagueEdit` after the tab has queued `input`, and before it gets that. */
async function delayInput(
  { page }: OpenSection,
  input: () => Promise<unknown>,
  colleagueEdit: () => Promise<unknown>,
) {
  await page.route(/\/api\/v1\//, (route) => route.abort());
  await input();
  await colleagueEdit();
  await page.unrouteAll({ behavior: "wait" });
  await waitUntilSaved(page);
}

async function findCell({ peer }: OpenSection) {
  const entry = await peer.api.getNode(await peer.findNodeId("25"));
  const row = await peer.api.getNode(entry.parent!);
  return { entry: entry.id, row: row.id, table: row.parent! };
}

test("a queued value conflicts with a colleague's merge", async ({ openSection }) => {
  const section = await openSection(TABLE);
  const { page, peer } = section;
  const { row, table } = await findCell(section);
  await section.selectText("25|");
  const body = { author: "Bo", command: "setSpans", row, column: "2", rowSpan: 2 };
  await delayInput(
    section,
    () => pressKeys(page, "Backspace", "8"),
    () => peer.api.requestJson("POST", `/tables/${table}/edits`, { body }),
  );
  await expect(page.locator(".ProseMirror [rowspan='2']")).toContainText("28");
  await openPanel(page, "Conflicts");
  await expect(page.getByRole("heading", { name: "A merged value may not apply" })).toBeVisible();
});

test("a queued merge does not spread a colleague's value", async ({ openSection }) => {
  const section = await openSection(TABLE);
  const { page, peer } = section;
  const { entry } = await findCell(section);
  await section.selectText("25|");
  await delayInput(
    section,
    () => clickAction(page, "Merge down"),
    () => peer.submitEdit("Bo", { op: "text", node: entry, offset: 0, delete: 2, insert: "12" }),
  );
  await expect(page.getByTestId("notices")).toContainText("The table has changed meanwhile");
  await expect(page.locator(".ProseMirror [rowspan='2']")).toHaveCount(0);
});

test("one user's queued value, merge and value give no conflict", async ({ openSection }) => {
  const section = await openSection(TABLE);
  const { page, peer } = section;
  await section.selectText("25|");
  const input = async () => {
    await pressKeys(page, "Backspace", "8");
    await clickAction(page, "Merge down");
  };
  await delayInput(section, input, async () => {});
  await section.selectText("28|");
  await pressKeys(page, "0");
  await waitUntilSaved(page);
  await expect(page.locator(".ProseMirror [rowspan='2']")).toContainText("280");
  expect(await peer.api.requestJson("GET", "/conflicts")).toMatchObject({ items: [] });
});
