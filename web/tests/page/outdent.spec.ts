/** An outdent changes no condition of the content that it takes along. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { pressKeys } from "../support/shell";
import { createDita, test } from "./open-import";

for (const [name, content] of [
  ["substep", "<ol><li>Vent</li><li>Drain</li></ol>"],
  ["warning", "<ol><li>Vent</li></ol><note>Hot</note>"],
]) {
  test(`a following ${name} keeps the condition of its step`, async ({ openImport }) => {
    const section = await openImport(createDita(`<ol><li product="tug">Open${content}</li></ol>`));
    const expected = await section.peer.exportNodes();
    await section.selectText("|Vent");
    await pressKeys(section.page, "Shift+Tab");
    await waitUntilSaved(section.page);
    expect(await section.peer.exportNodes()).toEqual(expected);
    await expect(section.page.locator("#notices")).toContainText("not outdented");
  });
}

test("an outdent says that a substep has left the condition of its step", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita('<ol><li product="tug">Open<ol><li>Vent</li></ol></li></ol>'),
  );
  await section.selectText("|Vent");
  await pressKeys(section.page, "Shift+Tab");
  await waitUntilSaved(section.page);
  const items = (await section.peer.exportNodes()).filter(({ type }) => type === "li");
  expect(items[1]!.parent).toBe(items[0]!.parent);
  await expect(section.page.locator("#notices")).toContainText("no longer under the conditions");
});
