/** A word stays whole while a colleague splits the paragraph at its start and types there. */
import type { Route } from "@playwright/test";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { editConcurrently } from "../support/shell";
import { createManual, createParagraph, expectTexts, placeCaret } from "./support";

test("a key continues its hidden word across a split", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(createManual(createParagraph("Stop. Open.")));
  const [section, node] = [await first.findNodeId("Pumps"), await first.findNodeId("Stop. Open.")];
  const listParagraphs = async () =>
    (await first.exportNodes()).filter(({ parent }) => parent === section);
  const [ann, bo] = [await openEditor(first, "Ann", node), await openEditor(second, "Bo", node)];
  for (const page of [ann, bo]) {
    await page.clock.setFixedTime(Date.now());
    await placeCaret(page, node, 5);
  }
  const routes: Route[] = [];
  await bo.route("**/api/v1/edits", (route) => void routes.push(route));
  await bo.keyboard.type(" \nZ114.");
  // The peers synchronize after each round. "*" sends Bo's next request; Ann types any other key.
  for (const round of [" Y1", "*", "1", "*3", "*", "5"]) {
    await editConcurrently(first, second, async () => {
      for (const key of round) {
        if (key === "*") {
          await expect.poll(() => routes.length).toBe(1);
          await Promise.all([bo.waitForResponse("**/api/v1/edits"), routes.pop()!.continue()]);
        } else {
          await ann.keyboard.type(key);
          await waitUntilSaved(ann);
        }
      }
    });
    await expectTexts(
      ann,
      (await listParagraphs()).map(({ text }) => text),
    );
  }
  const words = (await listParagraphs())
    .flatMap(({ text, conflicts = [] }) => [text, ...conflicts.flatMap(({ values }) => values)])
    .flatMap((text) => text.split(" "));
  expect(words).toEqual(expect.arrayContaining(["Y1135", "Z114."]));
  expect(words).not.toContain("Z114.5");
});
