import { expect, test } from "../support/fixtures";
import { openPanel, SMALL_MANUAL } from "../support/shell";

test.use({ timezoneId: "America/St_Johns" });

test("a time is sent with the offset of the browser", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ben", await peer.findNodeId("Torque to 50 Nm."));
  const panel = await openPanel(page, "Releases");
  await panel.getByLabel("Show the manual as of").fill("2001-01-01T10:00");
  const request = page.waitForRequest(/asOf=/);

  await panel.getByRole("button", { name: "Show" }).click();

  expect(new URL((await request).url()).searchParams.get("asOf")).toBe("2001-01-01T10:00-03:30");
  await expect(page.getByRole("main")).toContainText("did not exist");
});

test("the view of an ambiguous date says that clocks disagree", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ben", await peer.findNodeId("Torque to 50 Nm."));
  await page.route("**/sections/**", async (route) => {
    const reply = (await (await route.fetch()).json()) as object;
    await route.fulfill({ json: { ...reply, isDateAmbiguous: true } });
  });
  const panel = await openPanel(page, "Releases");
  await panel.getByLabel("Show the manual as of").fill("2101-01-01T10:00");

  await panel.getByRole("button", { name: "Show" }).click();

  await expect(page.locator(".viewer-banner")).toContainText("clocks disagree");
  await page.unrouteAll({ behavior: "wait" });
});
