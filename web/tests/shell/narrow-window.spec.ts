import { expect, test } from "../support/fixtures";
import { getRow, SMALL_MANUAL } from "../support/shell";

test("a panel fills a window of a phone's width", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await getRow(page, "1 Hull").click();
  await page.setViewportSize({ width: 360, height: 700 });
  await page.keyboard.press("Alt+1");
  expect(await page.getByRole("complementary").boundingBox()).toMatchObject({ x: 0, width: 360 });
});
