/** The page repeats the warnings of its enclosing sections. */
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { createSection, editConcurrently, expectOpenSection, indexNodes } from "../support/shell";
import { placeCaret } from "./support";

test("a section shows its chapter's warning, and follows its changes", async ({
  startPeers,
  openEditor,
}) => {
  const warning = { type: "warning", text: "Isolate 440 V." };
  const [peer, other] = await startPeers({
    type: "book",
    label: "Manual",
    children: [
      createSection("Pumps", warning, createSection("Removal", "Drain it.")),
      createSection("Deck", "Grease the wires."),
    ],
  });
  const getId = await indexNodes(peer);
  const page = await openEditor(peer, "Ann", getId("Removal"));
  const warnings = page.getByRole("region", { name: "Warnings from the enclosing sections" });
  await expect(warnings).toContainText("Isolate 440 V.");

  await placeCaret(page, getId("Drain it."));
  await page.keyboard.type(" Wait. ");
  await waitUntilSaved(page);
  await expect(warnings).toContainText("Isolate 440 V.");

  const splice = { op: "text", node: getId(warning.text), offset: 8, delete: 3 } as const;
  await editConcurrently(peer, other, async () => {
    await peer.submitEdit("Cy", { ...splice, insert: "230" });
    await other.submitEdit("Bo", { ...splice, insert: "690" });
  });
  await expect(warnings).toContainText(/Isolate (230|690) V.*open conflict/);

  const move = { op: "move", node: getId("Removal") } as const;
  await other.submitEdit("Bo", { ...move, parent: getId("Deck") });
  await expect(warnings).toHaveCount(0);
  await other.submitEdit("Bo", { ...move, parent: getId("Pumps") });
  await warnings.getByText("Isolate").click();
  await expectOpenSection(page, "1 Pumps");
  await expect(warnings).toHaveCount(0);
});
