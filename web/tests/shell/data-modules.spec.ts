/** The outline and the memory area keep the structure of an S1000D data module. */
import { writeFile } from "node:fs/promises";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { getRow, openPanel, pressKeys } from "../support/shell";

const formatModule = (title: string, content: string) =>
  `<dmodule><identAndStatusSection><dmAddress><dmAddressItems><dmTitle><techName>${title}</techName></dmTitle></dmAddressItems></dmAddress></identAndStatusSection><content>${content}</content></dmodule>`;

async function writeModules(): Promise<string> {
  const sections = ["Casing", "Seals"].map(
    (title) => `<levelledPara><title>${title}</title><para>Inspect.</para></levelledPara>`,
  );
  const modules =
    formatModule("Pump", `<description>${sections.join("")}</description>`) +
    formatModule(
      "Drain",
      "<procedure><mainProcedure><proceduralStep><para>Open.</para></proceduralStep></mainProcedure></procedure>",
    );
  const path = test.info().outputPath("modules.xml");
  await writeFile(path, `<modules>${modules}</modules>`);
  return path;
}

test("a new or restored section goes into the description of a module", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(await writeModules(), 1);
  await peer.submitEdit("Ben", { op: "delete", node: await peer.findNodeId("Seals") });
  const page = await openEditor(peer, "Ada", await peer.findNodeId("Casing"));
  await getRow(page, "1 Pump").click();
  await pressKeys(page, "Control+Shift+Enter", "Enter");
  await expect(getRow(page, "1.2 New section")).toBeVisible();
  await (
    await openPanel(page, "Memory area")
  )
    .getByRole("button", { name: "Restore into…" })
    .click();
  await page.keyboard.type("Pump");
  await page.getByRole("dialog").getByRole("option").first().click();
  await expect
    .poll(() => peer.exportText("xml"))
    .toMatch(/<description>[^]*Casing[^]*New section[^]*Seals[^]*<\/description>/);
});

for (const [title, key, notice] of [
  ["1 Pump", "Control+Enter", "needs a code"],
  ["2 Drain", "Control+Shift+Enter", "has no description"],
] as const) {
  test(`${key} on the module “${title}” is refused`, async ({ startPeers, openEditor }) => {
    const [peer] = await startPeers(await writeModules(), 1);
    const before = await peer.exportNodes();
    const page = await openEditor(peer, "Ada", await peer.findNodeId("Casing"));
    await getRow(page, title).click();
    await pressKeys(page, key);
    await expect(page.getByTestId("notices")).toContainText(notice);
    await waitUntilSaved(page);
    expect(await peer.exportNodes()).toEqual(before);
  });
}

async function writePublication(): Promise<string> {
  const path = test.info().outputPath("pm.xml");
  const title = `<identAndStatusSection><pmAddress><pmAddressItems><pmTitle>Tug</pmTitle></pmAddressItems></pmAddress></identAndStatusSection>`;
  const entry = `<pmEntry><pmEntryTitle>Systems</pmEntryTitle><externalPubRef><externalPubRefIdent><externalPubTitle>Pumps</externalPubTitle></externalPubRefIdent></externalPubRef></pmEntry>`;
  await writeFile(path, `<pm>${title}<content>${entry}</content></pm>`);
  return path;
}

for (const [title, key, number] of [
  ["Tug", "Control+Enter", "2"],
  ["1 Systems", "Control+Enter", "2"],
  ["1 Systems", "Control+Shift+Enter", "1.1"],
] as const) {
  test(`${key} on “${title}” adds an entry to the publication`, async ({
    startPeers,
    openEditor,
  }) => {
    const [peer] = await startPeers(await writePublication(), 1);
    const page = await openEditor(peer, "Ada", await peer.findNodeId("Systems"));
    await getRow(page, title).click();
    await pressKeys(page, key, "Enter");
    await expect.poll(() => peer.exportText("xml")).toContain("New section");
    await expect(getRow(page, `${number} New section`)).toBeVisible();
    const xml = await peer.exportText("xml");
    expect(xml).toMatch(/<content>[^]*New section[^]*<\/content>/);
    expect(xml).not.toMatch(/<(title|para|levelledPara)\b/);
  });
}
