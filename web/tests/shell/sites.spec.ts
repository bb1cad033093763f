import type { PeerStatus } from "../../src/api/types";
import { expect, test } from "../support/fixtures";
import { openPanel, SMALL_MANUAL } from "../support/shell";

test("People lists sites only if the peer reports several", async ({ startPeers, openEditor }) => {
  const [office] = await startPeers(SMALL_MANUAL, 2);
  const page = await openEditor(office, "Ada", await office.findNodeId("Deck"));
  const panel = await openPanel(page, "People");
  await expect(panel).toContainText("1 other computer");
  const sites = panel.getByRole("region", { name: "Sites" });
  await expect(sites).toBeHidden();

  // The peers of a test are near each other, so the reply is amended.
  const status = await office.api.requestJson<PeerStatus>("GET", "/status?detail=true");
  const { deviceId, lastSeenMillis, id } = status.members![0]!;
  const { name } = status.devices!.find((device) => device.id === id)!;
  status.sites = [
    { own: true, deviceIds: [status.deviceId], lastSeenMillis, missingIdCount: 0 },
    {
      own: false,
      deviceIds: [deviceId],
      gatewayDeviceId: deviceId,
      uplinkDeviceId: status.deviceId,
      lastSeenMillis,
      missingIdCount: 12,
    },
  ];
  await page.route(/\/status\?detail=true/, (route) => route.fulfill({ json: status }));

  await expect(sites).toContainText(`Linked by ${name} to this computer`);
  await expect(sites).toContainText("12 changes behind");
});
