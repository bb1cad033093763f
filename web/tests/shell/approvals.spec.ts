import type { Page } from "@playwright/test";
import { commentOnWord, enrolPerson, PASSPHRASE, postAsAdministrator } from "../support/control";
import { expect, test, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import { storeDiagram } from "../support/pictures";
import { getRow, openPanel, pressKeys, SMALL_MANUAL } from "../support/shell";

async function replaceTorque(page: Page, torque: string) {
  await page.locator("[data-text]").click();
  await pressKeys(
    page,
    "End",
    ...Array<string>(" Nm.".length).fill("ArrowLeft"),
    "Backspace",
    "Backspace",
  );
  await page.keyboard.type(torque);
  await waitUntilSaved(page);
}

async function submitSigned(page: Page, label: string) {
  await page.getByRole("dialog").getByLabel("Your passphrase").fill(PASSPHRASE);
  await page.getByRole("dialog").getByRole("button", { name: label, exact: true }).click();
}

test("a change is commented on, corrected, approved and released, and an offline edit outdates the approval", async ({
  startPeers,
  openEditor,
}) => {
  test.slow();
  const peers = await startPeers(SMALL_MANUAL, 3);
  const node = await peers[0].findNodeId("Torque to 50 Nm.");
  const people = { Ada: ["author"], Ben: ["approver", "publisher"], Cy: ["author"] };
  const pages: Page[] = [];
  for (const [name, roles] of Object.entries(people)) {
    const { code } = await postAsAdministrator(peers[0], "/people", { name, roles });
    pages.push(await openEditor(peers[pages.length]!, name, node));
    await enrolPerson(pages.at(-1)!, code);
  }
  const [ada, ben, cy] = pages as [Page, Page, Page];
  const getStatus = (page: Page) => page.getByTestId("approval-status");
  await waitForConvergence(...peers);
  await peers[2]!.api.setOnline(false);
  await cy.locator("[data-text]").click();
  await cy.keyboard.press("End");
  await cy.keyboard.type(" Oil the thread.");

  await replaceTorque(ada, "95");
  await expect(ben.locator("[data-text]")).toContainText("95 Nm.");
  await commentOnWord(ben, "95", "Bulletin 12 says 55", "55");
  await ada.keyboard.press("Alt+9");
  await ada.getByRole("button", { name: "Apply" }).click();
  await expect(getStatus(ada)).toHaveText("Draft");
  await getStatus(ada).click();
  await ada.getByRole("button", { name: "Request approval" }).click();
  await ada.getByRole("button", { name: "Send request" }).click();

  await expect(getStatus(ben)).toContainText("1 waiting");
  await ben.keyboard.press("Alt+0");
  await expect(ben.getByRole("region", { name: "Queue" })).toContainText("2.1 Injectors");
  await ben.getByRole("button", { name: "Approve…" }).click();
  await expect(ben.getByRole("dialog")).toContainText("Torque to 55 Nm.");
  await replaceTorque(ada, "56");
  await expect(ben.locator("[data-text]")).toContainText("56 Nm.");
  await submitSigned(ben, "Approve");
  await expect(ben.getByRole("dialog")).toContainText("changed since it was displayed");
  await ben.getByRole("button", { name: "Cancel" }).click();
  await expect(async () => {
    await ben.keyboard.press("Escape");
    if (await ben.getByRole("complementary").isHidden()) await getStatus(ben).click();
    await ben.getByRole("button", { name: "Approve…" }).click();
    await expect(ben.getByRole("dialog")).toContainText("Torque to 56 Nm.", { timeout: 200 });
  }).toPass();
  await submitSigned(ben, "Approve");
  for (const page of [ada, ben]) await expect(getStatus(page)).toHaveText("Approved");

  const releases = await openPanel(ben, "Releases");
  await releases.getByLabel("Name the manual as it stands").fill("Revision B");
  await releases.getByLabel("Your passphrase").fill(PASSPHRASE);
  await releases.getByRole("button", { name: "Issue release" }).click();
  await expect(ben.getByRole("dialog")).toContainText("7 unapproved sections");
  await ben.getByRole("button", { name: "Issue it" }).click();
  await expect(releases.getByRole("article", { name: "Revision B" })).toContainText(
    "signed by Ben",
  );

  await expect(getStatus(cy)).toHaveText("Draft");
  await peers[2]!.api.setOnline(true);
  for (const page of pages) {
    await expect(getStatus(page)).toHaveText("Changed since approval");
    await expect(getRow(page, "2.1 Injectors")).toContainText("changed");
  }
  const card = ada.getByRole("region", { name: "This section" });
  await expect(card.locator("ins").first()).toHaveText(" Oil the thread.");
  await expect(card).toContainText("Cy (verified on ");
  await ben.getByRole("button", { name: "Read", exact: true }).click();
  await expect(ben.locator("#viewer-sheet").getByText(/^Approved by Ben on /)).toBeVisible();
  await expect(
    ben.locator("#viewer-sheet").getByText("Torque to 56 Nm.", { exact: true }),
  ).toBeVisible();

  const reader = await openEditor(peers[2]!, null, node);
  await expect(reader.getByRole("main", { name: "Revision B" })).toContainText("Torque to 56 Nm.");
  await ben.getByRole("button", { name: "Show the draft" }).click();
  await ben.getByRole("button", { name: "Withdraw…" }).click();
  await ben.getByLabel("Reason").fill("Lacks the oiling");
  await submitSigned(ben, "Withdraw");
  await expect(reader.getByRole("main", { name: "WITHDRAWN: Revision B" })).toBeVisible();
});

test("the deletion of a referenced section says where it is used", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const [target, parent] = [await peer.findNodeId("Deck"), await peer.findNodeId("Plating")];
  const node = { type: "xref", attributes: { "keel-target": target } };
  await peer.api.submitEdit("Ada", [{ op: "insert", parent, node }], "reference");
  const page = await openEditor(peer, "Ada");

  await getRow(page, "3 Deck").click();
  await page.keyboard.press("Delete");
  await expect(page.getByRole("dialog")).toContainText("It is used in “1.1 Plating”");
  await page.getByRole("button", { name: "Delete", exact: true }).click();
  await expect(getRow(page, "3 Deck")).toBeHidden();

  const releases = await openPanel(page, "Releases");
  await releases.getByRole("button", { name: "Check the manual" }).click();
  await expect(releases.getByRole("region", { name: "Check" })).toContainText("1 broken reference");
});

test("the Approve dialog shows the pictures that it covers", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const parent = await peer.findNodeId("Plating");
  const node = { type: "image", attributes: { blob: await storeDiagram(peer, 200) } };
  await peer.api.submitEdit("Ada", [{ op: "insert", parent, node }], "picture");
  const { code } = await postAsAdministrator(peer, "/people", {
    name: "Ben",
    roles: ["author", "approver"],
  });
  const page = await openEditor(peer, "Ben", parent);
  await enrolPerson(page, code);
  const pictures = page.getByRole("dialog").getByRole("img", { name: "Picture" });

  await page.getByTestId("approval-status").click();
  await page.getByRole("button", { name: "Approve…" }).click();
  await expect(pictures).toHaveCount(1);
  await submitSigned(page, "Approve");
  await expect(page.getByTestId("approval-status")).toHaveText("Approved");
});

test("the Approve dialog pages through all sections that it covers", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const parent = await peer.findNodeId("Plating");
  const insertions = [2000, 1].map((length) => ({
    op: "insert" as const,
    parent,
    node: {
      type: "section",
      label: "Values",
      children: Array.from({ length }, (_, index) => ({
        type: "para",
        text: `${index + 1} of ${length} Nm`,
      })),
    },
  }));
  await peer.api.submitEdit("Ada", insertions, "values");
  const { code } = await postAsAdministrator(peer, "/people", {
    name: "Ben",
    roles: ["author", "approver"],
  });
  const page = await openEditor(peer, "Ben", parent);
  await enrolPerson(page, code);
  const dialog = page.getByRole("dialog");

  await page.getByTestId("approval-status").click();
  await page.getByLabel("With all subsections").check();
  await page.getByRole("button", { name: "Approve…" }).click();
  await expect(dialog).toContainText("2000 of 2000 Nm");
  await dialog.getByRole("button", { name: "Next" }).click();
  await expect(dialog).toContainText("1 of 1 Nm");
  await expect(dialog.getByRole("button", { name: "Next" })).toBeDisabled();
  await dialog.getByLabel("Your passphrase").fill(PASSPHRASE);
  await page.keyboard.press("Enter");
  await expect(page.getByTestId("approval-status")).toHaveText("Approved");
});
