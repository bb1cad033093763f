import { expect, test, waitUntilSaved } from "../support/fixtures";
import { createSection, getRow } from "../support/shell";

function createProcedure(listCount: number, stepCount: number) {
  const steps = Array.from({ length: stepCount }, (_, index) => ({
    type: "listitem",
    text: `Step ${stepCount - index}`,
  }));
  const lists = Array.from({ length: listCount }, () => ({
    type: "itemizedlist",
    children: steps,
  }));
  const children = [{ type: "para", text: "Start" }, ...lists, { type: "para", text: "End" }];
  return { ...createSection("Overhaul"), children };
}

for (const [key, section, size, expectedText] of [
  ["Delete", createProcedure(3, 40), "125 items with 242 words", ""],
  ["x", createProcedure(3, 40), "125 items with 242 words", "x"],
  // The page has only a window of this list, so the peer measures it.
  ["Backspace", createProcedure(1, 500), "503 items with 1,002 words", ""],
] as const) {
  test(`the key ${key} on a selection of ${size} asks first`, async ({
    startPeers,
    openEditor,
  }) => {
    const [peer] = await startPeers({ type: "book", label: "Manual", children: [section] }, 1);
    const listTexts = async () => (await peer.exportNodes()).slice(2).map(({ text }) => text);
    const originalTexts = await listTexts();
    const page = await openEditor(peer, "Ada");
    const editor = page.getByRole("textbox", { name: "Section text" });
    await expect(editor).toContainText("Manual");
    await getRow(page, "1 Overhaul").click();
    await expect(editor).not.toContainText("Manual");
    await editor.getByText("Start", { exact: true }).click();
    await page.keyboard.press("ControlOrMeta+a");
    for (const [choice, expected] of [
      ["Cancel", originalTexts],
      ["Delete", [expectedText]],
    ] as const) {
      await page.keyboard.press(key);
      await expect(page.getByRole("dialog")).toContainText(`It holds ${size}.`);
      await page.getByRole("dialog").getByRole("button", { name: choice }).click();
      await expect(editor).toBeFocused();
      await waitUntilSaved(page);
      await expect.poll(listTexts).toEqual(expected);
    }
    await page.keyboard.type("y");
    await expect.poll(listTexts).toEqual([`${expectedText}y`]);
  });
}
