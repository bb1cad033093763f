import type { Device } from "../../src/api/types";
import { expect, test, waitForConvergence } from "../support/fixtures";
import { runKeel } from "../support/peer";
import { issueRelease } from "../support/publish";
import { openPanel, SMALL_MANUAL } from "../support/shell";

test("an offline computer is no holder until it returns, and a revoked one is not counted", async ({
  startPeers,
  openEditor,
}) => {
  const [office, desk, laptop] = await startPeers(SMALL_MANUAL, 3);
  const node = await office.findNodeId("Deck");
  const page = await openEditor(office, "Ada", node);
  const computers = (await openPanel(page, "People")).getByRole("region", { name: "Computers" });
  await expect(computers).toContainText("2 other computers");
  await laptop!.api.setOnline(false);
  await office.submitEdit("Ada", { op: "relabel", node, label: "Ramp" });
  await waitForConvergence(office, desk);
  const { devices } = await office.api.requestJson<{ devices: Device[] }>("GET", "/devices");
  const { id, name } = devices.find((device) => device.name.endsWith("peer-2"))!;
  await expect(computers).toContainText(`${name}${id.slice(0, 8)} · Last seen today`);

  const history = await openPanel(page, "History");
  await history
    .getByRole("listitem")
    .filter({ hasText: "renamed it" })
    .getByRole("button", { name: "Who has it?" })
    .click();
  const dialog = page.getByRole("dialog", { name: "Who has it?" });
  await expect(dialog.getByRole("status")).toHaveText("2 of 3 computers");
  await expect(dialog.getByRole("region", { name: "Not confirmed" })).toContainText(
    `${name}${id.slice(0, 8)} · Last seen today`,
  );
  await laptop!.api.setOnline(true);
  await expect(dialog.getByRole("status")).toHaveText("3 of 3 computers");

  const options = ["--admin-key", office.adminKeyFile, "--lost-since", new Date().toISOString()];
  await runKeel("revoke", "--data", office.dataDirectory, ...options, id.slice(0, 8));
  await expect(dialog.getByRole("status")).toHaveText("2 of 2 computers");
  await dialog.getByRole("button", { name: "Close" }).click();
  await openPanel(page, "People");
  await expect(computers).toContainText("1 other computer");
  await expect(computers).not.toContainText(name);
});

test("the issuer of a release holds it, although it left before its receipt", async ({
  startPeers,
}) => {
  const [office, laptop] = await startPeers(SMALL_MANUAL);
  const { id } = await issueRelease(laptop, "Revision B", "Ada");
  await waitForConvergence(office, laptop);
  await laptop.api.setOnline(false);
  await expect
    .poll(() => office.api.requestJson("GET", `/edits/${id}/holders`))
    .toMatchObject({ devices: [{ holds: true }, { holds: true }] });
});
