import { once } from "node:events";
import { createServer } from "node:http";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { SMALL_MANUAL } from "../support/shell";

test("another server on the port of a stopped peer gets no token and no edit", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = await peer.findNodeId("Grease the wires.");
  const page = await openEditor(peer, "Ada", node);
  await page.locator("[data-text]").click();
  await peer.kill();
  await page.keyboard.type("!");
  const requests: string[] = [];
  const server = createServer(({ url, headers }, response) => {
    requests.push(`${url!.split("?")[0]} ${headers.authorization}`);
    response.end("0".repeat(64));
  });
  const { hostname, port } = new URL(`http://${peer.endpoint.http}`);
  await once(server.listen(Number(port), hostname), "listening");
  try {
    await expect.poll(() => requests.length).toBeGreaterThan(5);
  } finally {
    server.close().closeAllConnections();
  }
  expect([...new Set(requests)]).toEqual(["/identity undefined"]);
  await peer.start();
  await waitUntilSaved(page);
  expect((await peer.api.getNode(node)).text).toBe("Grease the wires.!");
});
