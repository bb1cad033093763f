/** A reader stays on the release in force, and is told when that changes. */
import type { Release } from "../../src/api/release-types";
import { PASSPHRASE, postAsAdministrator } from "../support/control";
import { expect, test } from "../support/fixtures";
import { openPanel, SMALL_MANUAL } from "../support/shell";

test("a reader follows a link in the release, learns of a later one and of a withdrawal, and cannot edit", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const { code } = await postAsAdministrator(peer, "/people", {
    name: "Ben",
    roles: ["publisher"],
  });
  const { token: personalToken } = await peer.api.requestJson<{ token: string }>(
    "POST",
    "/enrolments",
    { body: { code, passphrase: PASSPHRASE } },
  );
  const postSigned = (path: string, fields: object) =>
    peer.api.requestJson<Release>("POST", path, {
      body: { ...fields, passphrase: PASSPHRASE },
      personalToken,
    });
  await postSigned("/releases", { name: "Revision A" });
  const page = await openEditor(peer, null);
  const banner = page.locator(".viewer-banner");
  await expect(banner).toContainText("Revision A");

  await page.evaluate((node) => (location.hash = `#node=${node}`), await peer.findNodeId("Deck"));
  await expect(page.locator("#viewer-sheet body")).toContainText("Grease the wires.");
  await expect(banner).toContainText("Revision A");

  const { id } = await postSigned("/releases", { name: "Revision B" });
  await page.getByRole("alert").getByRole("button", { name: "Open Revision B" }).click();
  await expect(banner).toContainText("Revision B");
  await postSigned("/release-withdrawals", { release: id, reason: "Wrong torque" });
  await expect(page.getByRole("alert")).toContainText(/Do not use this release.*Wrong torque/);

  await page.getByRole("button", { name: "Show the draft" }).click();
  await page.locator("[data-text]").click();
  await expect(page.getByRole("button", { name: "Warning", exact: true })).toBeDisabled();
  await expect(page.getByRole("button", { name: "Add paragraph" })).toBeDisabled();
  await expect(
    (await openPanel(page, "Releases")).getByRole("button", { name: "Issue release" }),
  ).toBeDisabled();
});
