import { readdirSync } from "node:fs";
import { join } from "node:path";
import type { Route } from "@playwright/test";
import type { Device } from "../../src/api/types";
import { expect, test, waitForConvergence } from "../support/fixtures";
import { runKeel } from "../support/peer";
import { openPanel, SMALL_MANUAL } from "../support/shell";

test("the editor and the commands exchange edits by file", async ({
  startPeers,
  openEditor,
}, info) => {
  const [office, hull] = await startPeers(SMALL_MANUAL, 2);
  const node = await office.findNodeId("Deck");
  const page = await openEditor(office, "Ada", node);
  const computers = (await openPanel(page, "People")).getByRole("region", { name: "Computers" });
  await expect(computers).toContainText("1 other computer");
  await hull.api.setOnline(false);
  await office.submitEdit("Ada", { op: "relabel", node, label: "Ramp" });

  await computers.getByText("Exchange edits by file").click();
  await computers.getByLabel("Write a file for").selectOption({ index: 1 });
  const download = page.waitForEvent("download");
  await computers.getByRole("button", { name: "Write file" }).click();
  await runKeel("exchange", "import", "--data", hull.dataDirectory, await (await download).path());
  expect((await hull.api.getNode(node)).label).toBe("Ramp");

  await hull.submitEdit("Ben", { op: "relabel", node, label: "Stern ramp" });
  const { devices } = await office.api.requestJson<{ devices: Device[] }>("GET", "/devices");
  const officeId = devices.find(({ status }) => status === "self")!.id;
  const stick = info.outputPath("stick");
  await runKeel(
    "exchange",
    "write",
    "--data",
    hull.dataDirectory,
    "--for",
    officeId,
    "--to",
    stick,
  );
  const input = computers.getByLabel("Import files");
  await input.setInputFiles({
    name: "a.txt",
    mimeType: "text/plain",
    buffer: Buffer.from("notes"),
  });
  await expect(computers.getByRole("alert")).toContainText("no exchange file");
  await input.setInputFiles(readdirSync(stick).map((name) => join(stick, name)));
  await expect(computers.getByRole("status")).toContainText("Imported the file");
  await waitForConvergence(office, hull);
  await expect(page.getByRole("tree")).toContainText("Stern ramp");
});

test("an import that fails after its panel has closed shows a notice", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 2);
  const page = await openEditor(peer, "Ada");
  const panel = await openPanel(page, "People");
  await panel.getByText("Exchange edits by file").click();
  let holdUpload!: (route: Route) => void;
  const upload = new Promise<Route>((resolve) => (holdUpload = resolve));
  await page.route("**/exchange/segments", holdUpload);
  await panel
    .getByLabel("Import files")
    .setInputFiles({ name: "a.txt", mimeType: "text/plain", buffer: Buffer.from("notes") });

  await expect(await openPanel(page, "Conflicts")).toContainText("No conflicts");
  await (await upload).continue();

  await expect(page.getByTestId("notices")).toContainText("no exchange file");
});
