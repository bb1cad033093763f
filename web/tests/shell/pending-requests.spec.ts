/** What the peer has not yet saved keeps its author, and is never shown as approved. */
import type { Page } from "@playwright/test";
import type { Listing, CommentThread } from "../../src/api/control-types";
import type { NodeId } from "../../src/api/types";
import { enrolPerson, PASSPHRASE, postAsAdministrator } from "../support/control";
import { failRequests } from "../support/delays";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { getRow, SMALL_MANUAL } from "../support/shell";

const TEXT = "Grease the wires.";
const EDITS_URL = "**/api/v1/edits";

async function appendText(page: Page, text: string): Promise<void> {
  await page.locator("[data-text]").click();
  await page.keyboard.press("End");
  await page.keyboard.type(text);
  await expect(page.locator("[data-text]")).toContainText(text);
}

async function listVersions(peer: TestPeer, node: NodeId): Promise<string[]> {
  type History = { items: { author: string; text: string }[] };
  const { items } = await peer.api.requestJson<History>("GET", `/nodes/${node}/history`);
  return items.map(({ author, text }) => `${author.split(" ")[0]}: ${text}`);
}

test("queued text keeps its author after a change of the name", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = await peer.findNodeId(TEXT);
  const page = await openEditor(peer, "Ann", node);
  const { release } = await failRequests(page, EDITS_URL);
  await appendText(page, "12");
  await page.getByRole("button", { name: "Change your name" }).click();
  await page.getByRole("dialog").getByLabel("Your name").fill("Carl");
  await page.keyboard.press("Enter");
  await expect(page.getByRole("dialog")).toBeHidden();
  await page.locator(".ProseMirror").press("Control+z");
  await appendText(page, "3");

  release();

  await waitUntilSaved(page);
  expect((await listVersions(peer, node)).slice(0, 2)).toEqual([
    `Carl: ${TEXT}123`,
    `Ann: ${TEXT}12`,
  ]);
});

test("a reply and a replacement are saved before their author's sign-out", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = await peer.findNodeId(TEXT);
  const body = { author: "Ben", text: "Which grease?" };
  await peer.api.requestJson("POST", `/nodes/${node}/comments`, { body });
  const { code } = await postAsAdministrator(peer, "/people", { name: "Ada", roles: ["author"] });
  const page = await openEditor(peer, null, node);
  await enrolPerson(page, code);
  const personalToken = await page.evaluate(() => localStorage.getItem("keel.personalToken")!);
  // Every tab completes a sign-out.
  const otherTab = await page.context().newPage();
  await otherTab.goto(page.url());
  await expect(otherTab.getByRole("button", { name: "Sign out" })).toBeVisible();
  await page.bringToFront();
  const faults = [
    await failRequests(page, "**/replies"),
    await failRequests(page, "**/api/v1/replacements"),
  ];
  await page.keyboard.press("Alt+9");
  await page.getByLabel("Reply").fill("Lithium");
  await page.getByRole("button", { name: "Send" }).click();
  await page.keyboard.press("Alt+7");
  await page.getByLabel("Replace with").fill("ropes");
  await page.getByLabel("Find", { exact: true }).fill("wires");
  await page.getByRole("button", { name: "Replace all" }).click();
  await Promise.all(faults.map(({ failed }) => failed));

  await page.getByRole("button", { name: "Sign out" }).click();
  await expect(otherTab.getByRole("button", { name: "Sign in", exact: true })).toBeVisible();
  for (const { release } of faults) release();

  await expect
    .poll(() => peer.api.requestJson("GET", "/sign-in", { personalToken }))
    .toEqual({ isRequired: true });
  const { items } = await peer.api.requestJson<Listing<CommentThread>>("GET", "/comments");
  expect(items[0]!.messages.at(-1)).toMatchObject({
    text: "Lithium",
    author: expect.stringMatching(/^Ada/),
  });
  expect((await listVersions(peer, node))[0]).toBe("Ada: Grease the ropes.");
});

test("no badge calls an unsaved change approved", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const roles = ["author", "approver"];
  const { code } = await postAsAdministrator(peer, "/people", { name: "Ada", roles });
  const page = await openEditor(peer, null, await peer.findNodeId(TEXT));
  await enrolPerson(page, code);
  await page.keyboard.press("Alt+0");
  await page.getByRole("button", { name: "Approve…" }).click();
  await page.getByLabel("Your passphrase").fill(PASSPHRASE);
  await page.getByRole("button", { name: "Approve", exact: true }).click();
  const badges = [
    page.getByTestId("approval-status"),
    page.getByRole("region", { name: "This section" }),
    getRow(page, "3 Deck"),
  ].map((area) => area.locator(".badge").first());
  for (const badge of badges) await expect(badge).toHaveText(/^approved$/i);
  const { release } = await failRequests(page, EDITS_URL);

  await appendText(page, "1");

  for (const badge of badges) await expect(badge).toHaveText(/checked/);
  release();
  for (const badge of badges) await expect(badge).toHaveText(/^changed/i);
});
