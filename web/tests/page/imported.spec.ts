import { join } from "node:path";
import type { Page } from "@playwright/test";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { expectRows, getRow } from "../support/shell";
import { clickAction, placeCaret } from "./support";

const getManual = (name: string) => join(import.meta.dirname, "manuals", name);

async function exportXml(peer: TestPeer): Promise<string> {
  return (await peer.exportText("xml")).replace(/>\s+</g, "><");
}

function readStepNumbers(page: Page): Promise<(string | undefined)[]> {
  return page
    .locator(".page-item")
    .evaluateAll((steps: HTMLElement[]) => steps.map((step) => step.dataset.step));
}

test("a DITA map shows its topics, and a step is added to a task", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(getManual("pump.ditamap"), 1);
  const page = await openEditor(peer, "Ann");
  await getRow(page, "1 Maintenance").click();
  await page.keyboard.press("ArrowRight");
  await expectRows(page, ["Pump manual", "1 Maintenance", "1.1 Drain the pump"]);
  await getRow(page, "1.1 Drain the pump").click();
  await expect(page.locator(".ProseMirror h1")).toHaveText("Drain the pump");
  await expect(page.locator(".page-reference.broken")).toHaveText("[missing: pump-name]");
  await placeCaret(page, await peer.findNodeId("Stop the motor."));
  await page.keyboard.type("\nLock it.");
  await placeCaret(page, await peer.findNodeId("Let \uFFFC cool."));
  await clickAction(page, "Warning");
  await page.keyboard.type("Hot oil");
  await waitUntilSaved(page);
  expect(await exportXml(peer)).toContain(
    '<p>Let <ph keyref="pump-name"/> cool.</p><note type="warning">Hot oil</note></context>' +
      "<steps><step><cmd>Stop the motor.</cmd></step><step><cmd>Lock it.</cmd></step>",
  );
});

test("an S1000D procedure shows its requirements, and its steps are indented", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(getManual("drain-s1000d.xml"), 1);
  const page = await openEditor(peer, "Ann");
  await expect(page.locator(".page-generated")).toHaveText(["None", "tool T-17"]);
  for (const text of ["Lock the breaker.", "Tag the breaker."]) {
    await placeCaret(page, await peer.findNodeId(text));
    await page.keyboard.press("Tab");
  }
  await page.keyboard.press("Alt+ArrowUp");
  await waitUntilSaved(page);
  expect(await readStepNumbers(page)).toEqual(["1", "1.1", "1.2", "2"]);
  const formatStep = (text: string, substeps = "") =>
    `<proceduralStep><para>${text}</para>${substeps}</proceduralStep>`;
  expect(await exportXml(peer)).toContain(
    formatStep("Stop the motor.", formatStep("Tag the breaker.") + formatStep("Lock the breaker.")),
  );
});

test("a DITA property without a type shows its value in the value column", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(getManual("limits.dita"), 1);
  const page = await openEditor(peer, "Ann");
  const getLeftEdge = async (text: string) =>
    (await page.locator(".ProseMirror").getByText(text).boundingBox())!.x;
  const offset = (await getLeftEdge("10 bar")) - (await getLeftEdge("Pressure"));
  expect(Math.abs(offset)).toBeLessThan(2);
});
