import { expect, test, waitUntilSaved } from "../support/fixtures";
import { createSection, editConcurrently, expectRows, getRow, pressKeys } from "../support/shell";

const STEPS = [
  createSection("Drain", "Open the valve."),
  createSection("Lift", "Attach the hoist.", "Lift the casing."),
];
const MANUAL = { type: "book", label: "Manual", children: [createSection("Pump", ...STEPS)] };
const ROWS = ["Manual", "1 Pump", "1.1 Drain", "1.2 Lift"];

test("a split and its undo leave a concurrent warning before its step", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(MANUAL);
  const drain = await first.findNodeId("Drain");
  const [ada, ben] = await Promise.all([
    openEditor(first, "Ada", drain),
    openEditor(second, "Ben", drain),
  ]);
  await editConcurrently(first, second, async () => {
    await getRow(ada, "1.2 Lift").click();
    await pressKeys(ada, "Alt+Enter");
    await expect(ada.getByRole("textbox", { name: "Title", exact: true })).toBeFocused();
    await pressKeys(ada, "Escape", "Control+z");
    await expectRows(ada, ROWS);

    await getRow(ben, "1.1 Drain").click();
    await pressKeys(ben, "Control+Enter");
    await expect(ben.getByRole("textbox", { name: "Title", exact: true })).toBeFocused();
    await ben.keyboard.type("Warning\n");
    await expectRows(ben, ["Manual", "1 Pump", "1.1 Drain", "1.2 Warning", "1.3 Lift"]);
    await Promise.all([ada, ben].map(waitUntilSaved));
  });
  for (const page of [ada, ben]) {
    await expectRows(page, ["Manual", "1 Pump", "1.1 Drain", "1.2 Warning", "1.3 Lift"]);
  }
  expect(await first.exportNodes()).toEqual(await second.exportNodes());
});
