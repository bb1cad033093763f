/** The `navtitle` of a DITA map entry is edited like any other title. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { getRow, pressKeys } from "../support/shell";
import { createDita, test } from "./open-import";

for (const [keys, expected] of [
  ["End s", "Engines"],
  ["End Backspace", "Engin"],
  ["End ArrowLeft e End r", "Engineer"],
  ["Control+a Backspace O i l", "Oil"],
  ["End s Control+z", "Engine"],
] as const) {
  test(`${keys} in the title of a topichead gives ${expected}`, async ({ openImport }) => {
    const { page, peer } = await openImport(createDita(""));
    await getRow(page, "1 Engine").click();
    const heading = page.locator(".ProseMirror h1");
    await heading.filter({ hasText: "Engine" }).click();
    for (const key of keys.split(" ")) {
      await pressKeys(page, key);
      await waitUntilSaved(page);
    }
    await expect(heading).toHaveText(expected);
    await expect(getRow(page, `1 ${expected}`)).toBeVisible();
    expect((await peer.exportNodes()).filter(({ conflicts }) => conflicts)).toEqual([]);
  });
}

test("Left on a row in a topic's body selects the topic's row", async ({ openImport }) => {
  const { page } = await openImport(createDita(""));
  await getRow(page, "Top").click();
  await pressKeys(page, "ArrowLeft");
  await expect(getRow(page, "1.1 Pumps")).toHaveAttribute("aria-selected", "true");
});
