import { postAsAdministrator } from "../support/control";
import { randomBytes } from "node:crypto";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import type { Locator, Page } from "@playwright/test";
import { expect, test, waitForConvergence } from "../support/fixtures";
import { TestPeer } from "../support/peer";
import { createDiagram } from "../support/pictures";
import { downloadExport, issueRelease, openExportDialog } from "../support/publish";
import { editConcurrently, indexNodes, openPanel, SMALL_MANUAL } from "../support/shell";
import { SlowLink } from "../support/slow-link";

const replaceTorque = (node: string, insert: string) =>
  ({ op: "text", node, offset: 10, delete: 2, insert }) as const;

const getSheet = (page: Page) => page.locator("#viewer-sheet");

async function submitName(panel: Locator, name: string): Promise<Locator> {
  await panel.getByLabel("Name the manual as it stands").fill(name);
  await panel.getByRole("button", { name: "Issue release" }).click();
  return panel.page().getByRole("dialog");
}

test("a release that is issued offline reads the same on another peer after later edits", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  const torque = getId("Torque to 50 Nm.");
  const ada = await openEditor(first, "Ada");
  await ada.getByRole("switch", { name: "Work offline" }).click();
  await expect(ada.getByRole("switch")).toBeChecked();
  await first.submitEdit("Ada", replaceTorque(torque, "55"));
  await second.submitEdit("Ben", { op: "relabel", node: getId("Injectors"), label: "Nozzles" });
  const expected = await (await first.api.sendRequest("GET", "/export")).text();

  const panel = await openPanel(ada, "Releases");
  const dialog = await submitName(panel, "Revision B");
  await expect(dialog).toContainText("not connected");
  await dialog.getByRole("button", { name: "Issue it" }).click();
  await expect(panel.getByRole("article", { name: "Revision B" })).toContainText("Ada, today");
  await (await submitName(panel, "Revision B")).getByRole("button", { name: "Issue it" }).click();
  await expect(panel.getByRole("alert")).toContainText("already has that name");
  await panel.getByRole("button", { name: "Who has it?" }).click();
  await expect(ada.getByRole("dialog")).toContainText("1 of 2");

  await first.submitEdit("Ada", replaceTorque(torque, "60"), { op: "delete", node: getId("Hull") });
  await first.api.setOnline(true);
  await waitForConvergence(first, second);
  const ben = await openEditor(second, "Ben", torque);
  await expect(ben).toHaveTitle(/^\d/);
  await (await openPanel(ben, "Releases")).getByRole("button", { name: "Read" }).click();
  await expect(getSheet(ben).getByRole("heading")).toHaveText("2.1 Injectors");
  await expect(getSheet(ben)).toContainText("Torque to 55 Nm.");

  await second.api.setOnline(false);
  await ben.reload();
  await expect(ben.getByRole("main", { name: "Revision B" })).toContainText("Torque to 55 Nm.");
  await ben.getByRole("combobox", { name: "Search Revision B" }).fill("measure");
  await ben.keyboard.press("Enter");
  await expect(getSheet(ben).getByRole("heading")).toHaveText("1.1 Plating");
  await ben.getByRole("navigation", { name: "Contents" }).getByText("Engine").click();
  await getSheet(ben).getByRole("link", { name: "2.2 Coolers" }).click();
  await expect(getSheet(ben).getByRole("heading")).toHaveText("2.2 Coolers");

  const choices = { Content: "The whole manual", Output: "Exact data (JSON Lines)" };
  const download = await downloadExport(await openExportDialog(ben, choices));
  expect(download.suggestedFilename()).toBe("Manual - Revision B.jsonl");
  expect(await readFile(await download.path(), "utf8")).toBe(expected);

  await ben.getByRole("button", { name: "Back to editing" }).click();
  await expect(ben.getByRole("main")).toContainText("Torque to 60 Nm.");
});

test("a release omits an edit that arrives while it is confirmed", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const torque = await first.findNodeId("Torque to 50 Nm.");
  const page = await openEditor(first, "Ada", torque);
  const panel = await openPanel(page, "Releases");
  const dialog = await submitName(panel, "B");
  await expect(dialog).toBeVisible();

  await second.submitEdit("Ben", replaceTorque(torque, "99"));
  await waitForConvergence(first, second);
  await dialog.getByRole("button", { name: "Issue it" }).click();

  await panel.getByRole("button", { name: "Read" }).click();
  await expect(getSheet(page)).toContainText("Torque to 50 Nm.");
});

test("a visitor does not open on an unsigned release", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const torque = await peer.findNodeId("Torque to 50 Nm.");
  await issueRelease(peer, "B", "Ada");
  await postAsAdministrator(peer, "/people", { name: "Ada", roles: ["publisher"] });
  const page = await openEditor(peer, null, torque);

  const panel = await openPanel(page, "Releases");
  await expect(panel.getByRole("article", { name: "B" })).toContainText("unsigned");
  await expect(page.getByTestId("approval-status")).toBeVisible();
  await expect(getSheet(page)).toBeHidden();
});

test("open conflicts and a name that two peers chose are pointed out", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const torque = await first.findNodeId("Torque to 50 Nm.");
  await expect.poll(async () => (await second.api.getStatus()).hasHistory).toBe(true);
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", replaceTorque(torque, "55"));
    await issueRelease(first, "B", "Ada");
    await second.submitEdit("Ben", replaceTorque(torque, "60"));
    await issueRelease(second, "B", "Ben");
  });
  const page = await openEditor(first, "Ada", torque);
  await expect(page.getByRole("button", { name: "Conflicts 1" })).toBeVisible();
  const panel = await openPanel(page, "Releases");
  await expect(panel.getByText("Another release got this name")).toHaveCount(2);

  const dialog = await submitName(panel, "C");
  await expect(dialog).toContainText("1 open conflict");
  await dialog.getByRole("button", { name: "Issue it anyway" }).click();
  await expect(panel.getByRole("article", { name: "C" })).toContainText("1 open conflict");

  const card = panel.getByRole("article").filter({ hasText: "Ben" });
  await card.getByRole("button", { name: "Read" }).click();
  await expect(page.getByRole("main", { name: "B (Ben, today" })).toContainText("Torque to 60 Nm.");
});

test("the changes between releases are listed and have change bars", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const getId = await indexNodes(first);
  await issueRelease(first, "A", "Ada");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", replaceTorque(getId("Torque to 50 Nm."), "55"));
    await second.submitEdit("Ben", { op: "move", node: getId("Anodes"), parent: getId("Deck") });
    await second.submitEdit("Ben", { op: "delete", node: getId("Grease the wires.") });
  });
  await issueRelease(first, "B", "Ada");
  await first.submitEdit("Ada", { op: "relabel", node: getId("Coolers"), label: "Radiators" });
  await waitForConvergence(first, second);

  const page = await openEditor(second, "Ben", getId("Injectors"));
  const panel = await openPanel(page, "Releases");
  await panel.getByRole("button", { name: "What it changed" }).click();
  const list = page.getByRole("complementary", { name: "Changes since A" });
  await expect(list.getByRole("listitem")).toHaveCount(3);
  await expect(getSheet(page).locator(".changed")).toHaveText("Torque to 55 Nm.");

  await list.getByRole("button", { name: "moved from “1 Hull”" }).click();
  await expect(getSheet(page).locator(".added")).toHaveText("3.1 Anodes");
  await page.getByRole("navigation", { name: "Contents" }).getByText("Deck").click();
  await expect(getSheet(page).locator(".removed")).toHaveText("[Deleted: “Grease the wires.”]");
  await list.getByLabel("Only in 3 Deck").check();
  await expect(list.getByRole("listitem")).toHaveCount(2);

  await page.getByRole("combobox", { name: "Show" }).selectOption("Current draft");
  await expect(list.getByRole("listitem")).toHaveCount(4);
  await expect(list).toContainText("Radiators");
});

test("the manual as of a time has the offline edits from before it", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const torque = await first.findNodeId("Torque to 50 Nm.");
  let time = new Date();
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", replaceTorque(torque, "55"));
    time = new Date(Math.ceil(Date.now() / 1000) * 1000);
    await expect.poll(() => Date.now()).toBeGreaterThan(time.getTime());
    await first.submitEdit("Ada", replaceTorque(torque, "60"));
  });
  const page = await openEditor(second, "Ben", torque);
  await expect(page).toHaveTitle(/^\d/);
  const panel = await openPanel(page, "Releases");
  async function showTime(value: string) {
    await panel.getByLabel("Show the manual as of").fill(value);
    await panel.getByRole("button", { name: "Show" }).click();
  }
  // The field offers whole minutes, for which the test would have to wait.
  await panel
    .getByLabel("Show the manual as of")
    .evaluate((field) => field.setAttribute("step", "1"));
  await showTime(time.toLocaleString("sv").replace(" ", "T").replace(/:00$/, ""));
  await expect(getSheet(page)).toContainText("Torque to 55 Nm.");

  await page.goBack();
  await showTime("2001-01-01T10:00");
  await expect(page.getByRole("main")).toContainText("did not exist");
  await expect(getSheet(page)).toHaveCount(0);
});

test("a peer that lacks the history says so, and shows the release once it has it", async ({
  startPeers,
  openEditor,
}) => {
  const link = new SlowLink();
  const [first] = await startPeers(SMALL_MANUAL, 1, [link]);
  const torque = await first.findNodeId("Torque to 50 Nm.");
  // The history gets 1 MB that the state does not have.
  for (const value of [randomBytes(1 << 20).toString("base64"), null]) {
    await first.submitEdit("Ada", { op: "setAttribute", node: torque, name: "note", value });
  }
  const release = await issueRelease(first, "A", "Ada");
  await first.submitEdit("Ada", replaceTorque(torque, "60"));
  const { invitation } = await first.api.requestJson<{ invitation: string }>("GET", "/invitation");
  const joiner = new TestPeer(`${first.dataDirectory}-joiner`, ["--join", invitation]);
  try {
    link.bytesPerSecond = 30_000;
    await joiner.start();
    await joiner.api.setOnline(false);
    const page = await openEditor(joiner, "Ben");
    const card = (await openPanel(page, "Releases")).getByRole("article");
    await expect(card).toContainText("does not have the history");
    await expect(card.getByRole("button", { name: "Read" })).toBeDisabled();
    await page.evaluate((hash) => (location.hash = hash), `release=${release.id}&view=${torque}`);
    await expect(page.getByRole("main")).toContainText("does not have all of the history");
    await expect(getSheet(page)).toHaveCount(0);

    link.bytesPerSecond = Infinity;
    await joiner.api.setOnline(true);
    await expect(getSheet(page)).toContainText("Torque to 50 Nm.");
  } finally {
    await joiner.kill();
  }
});

test("an offline peer shows and exports a released picture that the manual no longer names", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const parent = await first.findNodeId("Deck");
  const diagram = createDiagram(200);
  const upload = await fetch(`http://${first.endpoint.http}/api/v1/blobs`, {
    method: "POST",
    headers: { authorization: `Bearer ${first.endpoint.token}`, "content-type": "image/svg+xml" },
    body: diagram,
  });
  const { sha256: blob } = (await upload.json()) as { sha256: string };
  let release = "";
  await editConcurrently(first, second, async () => {
    const node = { type: "image", attributes: { blob } };
    const { created } = await first.submitEdit("Ada", { op: "insert", parent, node });
    release = (await issueRelease(first, "A", "Ada")).id;
    await first.submitEdit("Ada", {
      op: "setAttribute",
      node: created[0]!,
      name: "blob",
      value: null,
    });
  });
  await expect.poll(() => existsSync(join(second.dataDirectory, "blobs", blob))).toBe(true);
  await expect.poll(async () => (await second.api.getStatus()).hasHistory).toBe(true);
  await second.api.setOnline(false);

  const page = await openEditor(second, "Ben");
  await page.evaluate((hash) => (location.hash = hash), `release=${release}&view=${parent}`);
  await expect(getSheet(page).getByRole("img")).toHaveJSProperty("naturalWidth", 200);
  const dialog = await openExportDialog(page, { Content: "3 Deck", Output: "Web page (HTML)" });
  const html = await readFile(await (await downloadExport(dialog)).path(), "utf8");
  expect(html).toContain(Buffer.from(diagram).toString("base64"));
});
