/** Enter on an empty last line inside a step leaves only one level. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { createLine, test } from "./open-section";
import { readTexts } from "./support";

for (const type of ["step", "warning"]) {
  test(`a second Enter after a nested ${type} stays before the next step`, async ({
    openSection,
  }) => {
    const first = createLine("step", "Stop", createLine(type, "Nested"));
    const section = await openSection(
      createLine("procedure", "", first, createLine("step", "Drain")),
    );
    const { page } = section;
    await section.selectText("Nested|");
    await page.keyboard.type("\n\nVent");
    await waitUntilSaved(page);
    expect(await readTexts(page)).toEqual(["Stop", "Nested", "Vent", "Drain"]);
  });
}
