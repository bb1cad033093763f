import { randomBytes } from "node:crypto";
import { getText, placeCaret } from "../page/support";
import { expect, test, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import { SMALL_MANUAL } from "../support/shell";
import { SlowLink } from "../support/slow-link";

test("catch-up progress is shown, and the user keeps working meanwhile", async ({
  startPeers,
  openEditor,
}) => {
  const links = [new SlowLink(), new SlowLink()];
  const [first, second] = await startPeers(SMALL_MANUAL, 2, links);
  const node = await first.findNodeId("Torque to 50 Nm.");
  const parent = await first.findNodeId("Deck");
  const page = await openEditor(first, "Ada", node);
  const indicator = page.getByTestId("catch-up");
  await waitForConvergence(first, second);
  await first.api.setOnline(false);
  await expect(page.getByTestId("reachability")).toHaveText("Working offline");
  await expect(indicator).toHaveCount(0);
  // 6 MB of random text, which the limited link cannot carry within the test's timeout.
  for (let round = 0; round < 40; round++) {
    const insertParagraph = () => {
      const text = randomBytes(3000).toString("base64");
      return second.submitEdit("Ben", { op: "insert", parent, node: { type: "para", text } });
    };
    await Promise.all(Array.from({ length: 50 }, insertParagraph));
  }
  for (const link of links) link.bytesPerSecond = 30_000;
  await page.getByRole("switch", { name: "Work offline" }).click();

  await expect(indicator).toHaveText("Catching up");
  await placeCaret(page, node);
  await page.keyboard.type(" Twice.");
  await waitUntilSaved(page);
  const readProgress = () =>
    indicator.getByRole("progressbar").evaluate((bar: HTMLProgressElement) => bar.position);
  await expect.poll(readProgress).toBeGreaterThan(0);
  expect(await readProgress()).toBeLessThan(1);

  for (const link of links) link.bytesPerSecond = Infinity;
  await waitForConvergence(first, second);
  await expect(indicator).toHaveCount(0);
  await expect(getText(page, node)).toHaveText("Torque to 50 Nm. Twice.");
  expect((await first.api.getNode(parent)).children).toHaveLength(2001);
});
