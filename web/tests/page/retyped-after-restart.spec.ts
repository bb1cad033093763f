/** A retyped value stays behind a split that its typist has not seen, also across a restart. */
import type { Route } from "@playwright/test";
import { waitUntilSaved } from "../support/fixtures";
import { test } from "./open-section";
import { createParagraph, expectTexts } from "./support";

test("a retyped last value follows an unseen split after a restart", async ({ openSection }) => {
  const section = await openSection(createParagraph("Fill tank 5"));
  const { page, peer } = section;
  const node = await peer.findNodeId("Fill tank 5");
  const holdNextRequest = async () => {
    let holdRequest!: (route: Route) => void;
    const request = new Promise<Route>((resolve) => (holdRequest = resolve));
    await page.route("**/edits", holdRequest);
    return { request };
  };
  await section.selectText("Fill tank 5|");
  const pendingDeletion = await holdNextRequest();
  await page.keyboard.press("Backspace");
  const deletion = await pendingDeletion.request;
  const pendingInsertion = await holdNextRequest();
  await page.keyboard.type("270");
  await deletion.fetch({
    headers: { ...deletion.request().headers(), "idempotency-key": `split-${node}` },
    postData: { operations: [{ op: "splitText", node, offset: "Fill tank ".length }] },
  });
  await deletion.continue();
  const insertion = await pendingInsertion.request;

  await peer.kill();
  await peer.start();
  await insertion.continue();
  await page.unrouteAll();

  await waitUntilSaved(page);
  await expectTexts(page, ["Fill tank ", "270"]);
});
