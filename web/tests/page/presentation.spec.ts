/** Imported markup on the page, in the outline and in search. */
import { join } from "node:path";
import type { Page } from "@playwright/test";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { editConcurrently, expectRows, getRow, pressKeys } from "../support/shell";
import { createManual, createParagraph, getText, selectRange } from "./support";

const getManual = (name: string) => join(import.meta.dirname, "manuals", name);
const getSheet = (page: Page) => page.locator(".ProseMirror");

test("an S1000D module shows its units, signs, code and warnings, and a value is retyped", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(getManual("seal-s1000d.xml"), 1);
  const page = await openEditor(peer, "Ann");
  const [weight, torque] = [
    await peer.findNodeId("Lift 40 slowly."),
    await peer.findNodeId("Torque to 202."),
  ];
  await expect(getText(page, weight)).toHaveText("Lift 40 kg slowly.");
  await expect(getText(page, torque)).toHaveText("Torque to 20 ±2 N.m.");
  await expect(getSheet(page).locator("h1")).toHaveText("Fire pump – Seal change");
  await expect(getSheet(page)).toContainText("DMC-TUG-A-28-10-05-00A-520B-C");
  await expect(getSheet(page)).toContainText("Warning: The casing is hot.Discard the Shaft seal.");

  const typeOver = async (node: string, from: number, to: number, text: string) => {
    await selectRange(
      page,
      { node, field: "text", offset: from },
      { node, field: "text", offset: to },
    );
    await page.keyboard.type(text);
    await waitUntilSaved(page);
  };
  await typeOver(weight, 5, 7, "125");
  await typeOver(torque, 12, 12, ".5");
  await page.reload();
  await expect(getText(page, weight)).toHaveText("Lift 125 kg slowly.");
  await expect(getText(page, torque)).toHaveText("Torque to 20.5 ±2 N.m.");
  expect(await peer.exportText("xml")).toContain(
    '<quantity><quantityGroup><quantityValue quantityUnitOfMeasure="kg">125</quantityValue></quantityGroup></quantity>',
  );
});

test("a DocBook book has its printed numbers, and a comment is no row and does not block Indent", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(getManual("tug.xml"), 1);
  const page = await openEditor(peer, "Ann");
  await expect(getSheet(page)).toContainText(
    "Choose Edit > Preferences[1], as in Chapter 1, “Plating”.[1] Ask the bosun first.",
  );
  await expect(getSheet(page)).toContainText("See Table 3-1, “Torques” and Step 1.b.");
  await getRow(page, "Part I Hull").click();
  await pressKeys(page, "ArrowRight");
  await expectRows(page, [
    "Harbour tug",
    "2026",
    "Scope",
    "Part I Hull",
    "1 Plating",
    "2 The anode check",
    "Part II Machinery",
  ]);
  await getRow(page, "2 The anode check").click();
  await pressKeys(page, "Alt+Shift+ArrowRight");
  await expect(getRow(page, "1.1 The anode check")).toBeVisible();
});

test("a fault isolation has its answers, limit and revisions on the page and in print", async ({
  startPeers,
  openEditor,
  page: printout,
}) => {
  const [peer] = await startPeers(getManual("fault-s1000d.xml"), 1);
  const page = await openEditor(peer, "Ann");
  await printout.setContent(await peer.exportText("html"));
  for (const sheet of [getSheet(page), printout.locator("body")]) {
    for (const text of [
      "Yes: Go to Step 3",
      "No: Go to Step 2",
      "Set [deleted: 45] 50 bar.",
      "90 −5 +10 days",
    ]) {
      await expect(sheet).toContainText(text, { useInnerText: true });
    }
  }
});

test("a chapter that is exported alone has the numbers and references of its page", async ({
  startPeers,
  openEditor,
  page: printout,
}) => {
  const [peer] = await startPeers(getManual("tug.xml"), 1);
  const node = await peer.findNodeId("Pumps");
  const page = await openEditor(peer, "Ann", node);
  const response = await peer.api.sendRequest("GET", "/export", {
    query: { format: "html", node },
  });
  await printout.setContent(await response.text());
  await expect(getRow(page, "3 Pumps")).toBeVisible();
  await expect(printout.getByRole("heading")).toHaveText(["3 Pumps", "Contents", "3.1 Isolation"]);
  for (const sheet of [getSheet(page), printout.locator("body")]) {
    await expect(sheet).toContainText("as in Chapter 1, “Plating”.");
  }
  const numbers = ["1", "a", "b", "5", "6"];
  await expect(printout.locator(".marker")).toHaveText(numbers.map((number) => `${number}.`));
  expect(
    await page
      .locator("[data-step]")
      .evaluateAll((steps) => steps.map(({ dataset }) => dataset.step)),
  ).toEqual(numbers);
});

test("a DITA topic has one row, with its keyed name, and its new title is exported", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(getManual("tug.ditamap"), 1);
  const page = await openEditor(peer, "Ann");
  await getRow(page, "A Restart the AquaMax safely").click();
  await expect(getSheet(page).locator("h1")).toHaveText("Restart the AquaMax safely");
  await expect(page.locator(".page-caution")).toHaveText([
    "Never run it dry.",
    "Never run it dry.",
  ]);
  await getRow(page, "1 Drain the pump").click();
  await pressKeys(page, "ArrowRight");
  await expect(getRow(page, "Let AquaMax cool.")).toBeVisible();
  await expect(page.getByRole("treeitem", { name: "Drain the pump" })).toHaveCount(1);
  await pressKeys(page, "F2");
  await page.keyboard.type("Empty the pump\n");
  await expect(getRow(page, "1 Empty the pump")).toBeVisible();
  await waitUntilSaved(page);
  expect(await peer.exportText("xml")).toMatch(
    /<task id="drain">.*?<title>Empty the pump<\/title>\s*<taskbody>/s,
  );
});

test("search finds what the page shows", async ({ startPeers }) => {
  const [peer] = await startPeers(getManual("tug.xml"), 1);
  await peer.importFiles(getManual("seal-s1000d.xml"), getManual("tug.ditamap"));
  const bolts = "Use M16×1.5 bolts on the ship’s non‑return valve.";
  const expectedExcerpts = {
    bosun: [expect.stringContaining("Ask the bosun first.")],
    "sk-4471": ["part SK-4471"],
    "3.1": ["Isolation"],
    "table 3-1": ["Torques", "See Table 3-1, “Torques” and Step 1.b."],
    "M16x1.5": [bolts],
    "non-return": [bolts],
    "ship's": [bolts],
    '"20 ±2 N.m"': ["Torque to 20 ±2 N.m."],
    '"to 202"': [],
    "TUG-A-28-10": ["DMC-TUG-A-28-10-05-00A-520B-C"],
    "restart aquamax": ["Restart the AquaMax safely"],
    anode: ["The anode check"],
  };
  for (const [query, expected] of Object.entries(expectedExcerpts)) {
    const { items } = await peer.api.searchManual(query, 10);
    expect
      .soft(
        items.map(({ excerpt }) => excerpt),
        query,
      )
      .toEqual(expected);
  }
});

test("a hit in a long listing opens in view and marked", async ({ startPeers, openEditor }) => {
  const text = Array.from({ length: 600 }, (_, index) =>
    index === 400 ? "purge valve" : `line ${index}`,
  ).join("\n");
  const [peer] = await startPeers(createManual({ type: "programlisting", text }), 1);
  const page = await openEditor(peer, "Ann");
  await page.getByRole("combobox", { name: "Search the manual" }).fill("purge");
  await pressKeys(page, "Enter");
  await expect(getSheet(page).locator("mark")).toHaveText("purge");
  await expect(getSheet(page).locator("mark")).toBeInViewport();
  await page.keyboard.type("re");
  await expect(getSheet(page)).toContainText("repurge valve");
  await expect(getSheet(page).locator("mark")).toHaveCount(0);
});

test("the outline marks a text with an open conflict", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(createManual(createParagraph("Torque to 50 Nm.")));
  const node = await first.findNodeId("Torque to 50 Nm.");
  const page = await openEditor(first, "Ann", node);
  await expect(getRow(page, "Torque to 50 Nm.")).toBeVisible();
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ann", { op: "text", node, offset: 10, delete: 2, insert: "55" });
    await second.submitEdit("Ben", { op: "text", node, offset: 10, delete: 2, insert: "60" });
  });
  const row = page.getByRole("treeitem", { name: /^Torque to .* \(conflict\)$/ });
  await expect(row.locator(".badge")).toHaveText("conflict");
  const { items } = await first.api.requestJson<{ items: { id: string }[] }>("GET", "/conflicts");
  await second.submitEdit("Ben", { op: "dismiss", conflict: items[0]!.id });
  await expect(row).toHaveCount(0);
});
