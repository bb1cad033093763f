import { readFile } from "node:fs/promises";
import type { Page } from "@playwright/test";
import { enrolPerson, PASSPHRASE, postAsAdministrator } from "../support/control";
import { expect, test, waitUntilSaved } from "../support/fixtures";
import { SMALL_MANUAL } from "../support/shell";

const TEXT = "Grease the wires.";

async function appendText(page: Page, text: string) {
  await page.locator("[data-text]").click();
  await page.keyboard.press("End");
  await page.keyboard.type(text);
}

test("a publisher who is added in the editor adds an author, who edits on another peer", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const node = await first.findNodeId(TEXT);
  const [ada, ben] = [await openEditor(first, "A", node), await openEditor(second, "B", node)];
  const addPerson = async (name: string, secretLabel: string, secret: string) => {
    await ada.getByRole("button", { name: "Add a person" }).click();
    await ada.getByLabel("Name", { exact: true }).fill(name);
    await ada.getByLabel(secretLabel).fill(secret);
    await ada.getByRole("button", { name: "Sign", exact: true }).click();
    const code = await ada.getByLabel("Secret").inputValue();
    await ada.getByRole("button", { name: "Done" }).click();
    return code;
  };
  await ada.keyboard.press("Alt+5");
  await enrolPerson(
    ada,
    await addPerson("Ada", "Administrator key", await readFile(first.adminKeyFile, "utf8")),
  );
  await expect(ben.getByText("Read only: sign in to edit.")).toBeVisible();
  await appendText(ben, "ignored");
  await enrolPerson(ben, await addPerson("Ben", "Your passphrase", PASSPHRASE));
  await ben.getByRole("button", { name: "Sign out (Ben)" }).click();
  await ben.getByRole("button", { name: "Sign in" }).click();
  await ben.getByLabel("Passphrase").fill("not the passphrase");
  await ben.keyboard.press("Enter");
  await expect(ben.getByRole("dialog")).toContainText("passphrase is wrong");
  await ben.getByLabel("Passphrase").fill(PASSPHRASE);
  await ben.keyboard.press("Enter");
  await expect(ben.getByRole("dialog")).toBeHidden();
  await appendText(ben, "!");

  await expect(ada.locator("[data-text]")).toContainText(`${TEXT}!`);
  await ada.getByRole("group", { name: "Ben" }).click();
  await expect(ada.getByRole("group", { name: "Ben" })).toContainText("Key on");
  await ada.keyboard.press("Alt+6");
  await expect(ada.getByRole("article", { name: /^Ben \(verified on / })).toBeVisible();
});

test("undo does not reach the steps of the tab's previous person", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Guest", await peer.findNodeId(TEXT));
  for (const name of ["Ada", "Ben"]) {
    const { code } = await postAsAdministrator(peer, "/people", { name, roles: ["author"] });
    if (name === "Ben") await page.getByRole("button", { name: "Sign out" }).click();
    await enrolPerson(page, code);
    await appendText(page, name.charAt(0));
    await waitUntilSaved(page);
  }

  for (const key of ["Control+z", "Control+z"]) await page.keyboard.press(key);

  await waitUntilSaved(page);
  await expect(page.locator("[data-text]")).toHaveText(`${TEXT}A`);
});

test("queued text keeps its author after another person signs in", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = await peer.findNodeId(TEXT);
  const ada = await postAsAdministrator(peer, "/people", { name: "Ada", roles: ["author"] });
  const ben = await postAsAdministrator(peer, "/people", { name: "Ben", roles: ["author"] });
  const page = await openEditor(peer, null, node);
  await enrolPerson(page, ada.code);
  await page.route("**/api/v1/edits", (route) => route.abort());
  await appendText(page, "aaa");
  await page.getByRole("button", { name: "Sign out" }).click();
  await enrolPerson(page, ben.code);
  await appendText(page, "b");
  await page.unroute("**/api/v1/edits");
  await waitUntilSaved(page);

  type History = { items: { author: string; text: string }[] };
  const { items } = await peer.api.requestJson<History>("GET", `/nodes/${node}/history`);
  expect(items.slice(0, 2).map(({ author, text }) => [author.split(" on ")[0], text])).toEqual([
    ["Ben (verified", `${TEXT}aaab`],
    ["Ada (verified", `${TEXT}aaa`],
  ]);
});

for (const interruption of ["a reload", "closing its tab"]) {
  test(`a sign-out with queued text ends the token after ${interruption}`, async ({
    startPeers,
    openEditor,
  }) => {
    const [peer] = await startPeers(SMALL_MANUAL, 1);
    const node = await peer.findNodeId(TEXT);
    const ada = await postAsAdministrator(peer, "/people", { name: "Ada", roles: ["author"] });
    const page = await openEditor(peer, null, node);
    await enrolPerson(page, ada.code);
    const personalToken = await page.evaluate(() => localStorage.getItem("keel.personalToken")!);
    const readSignIn = () => peer.api.requestJson("GET", "/sign-in", { personalToken });
    expect(await readSignIn()).toMatchObject({ person: { name: "Ada" } });
    const context = page.context();
    await context.route("**/api/v1/edits", (route) => route.abort());
    await appendText(page, "aaa");
    await page.getByRole("button", { name: "Sign out" }).click();
    page.on("dialog", (dialog) => void dialog.accept());
    if (interruption === "a reload") {
      await page.reload();
    } else {
      await (await context.newPage()).goto(page.url());
      await page.close();
    }
    await context.unroute("**/api/v1/edits");

    await expect.poll(readSignIn).toEqual({ isRequired: true });
    expect((await peer.api.getNode(node)).text).toBe(`${TEXT}aaa`);
  });
}

test("text that a demotion refuses is shown, and the page becomes read-only", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = await peer.findNodeId(TEXT);
  const ada = await postAsAdministrator(peer, "/people", { name: "Ada", roles: ["author"] });
  const page = await openEditor(peer, null, node);
  await enrolPerson(page, ada.code);
  await page.route("**/api/v1/edits", (route) => route.abort());
  await appendText(page, "145 Nm");
  await postAsAdministrator(peer, `/people/${ada.person}/grants`, { roles: ["reader"] });
  await page.unroute("**/api/v1/edits");

  await expect(page.getByTestId("notices")).toContainText("role author. Your text: “145 Nm”");
  await expect(page.getByText("Read only: Ada")).toBeVisible();
  await waitUntilSaved(page);
  expect((await peer.api.getNode(node)).text).toBe(TEXT);
});

test("keys that are refused one after another are in one notice", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const ada = await postAsAdministrator(peer, "/people", { name: "Ada", roles: ["author"] });
  const page = await openEditor(peer, null, await peer.findNodeId(TEXT));
  await enrolPerson(page, ada.code);
  await expect(page.getByText("Read only")).toBeHidden();
  await page.route("**/api/v1/sign-in", (route) => route.abort());
  await postAsAdministrator(peer, `/people/${ada.person}/grants`, { roles: ["reader"] });

  for (const text of ["14", "5 "]) {
    await appendText(page, text);
    await waitUntilSaved(page);
  }
  await page.keyboard.type("Nm");
  await waitUntilSaved(page);

  await expect(page.getByText("Your text:")).toHaveText([/Your text: “145 Nm”/]);
});

test("the form of a person keeps the changes that arrive while it is open", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const ben = await postAsAdministrator(peer, "/people", { name: "Ben", roles: ["author"] });
  const page = await openEditor(peer, null, await peer.findNodeId(TEXT));
  await page.keyboard.press("Alt+5");
  await page.getByRole("group", { name: "Ben" }).click();
  await page.getByRole("button", { name: "Change…" }).click();
  await page.getByLabel(/^Approver/).check();
  const change = { name: "Ben Holm", roles: ["reader"] };
  await postAsAdministrator(peer, `/people/${ben.person}/grants`, change);
  await page.getByLabel("Administrator key").fill(await readFile(peer.adminKeyFile, "utf8"));
  await page.getByRole("button", { name: "Sign", exact: true }).click();
  await expect(page.getByRole("dialog")).toBeHidden();

  expect(await peer.api.requestJson("GET", "/people")).toMatchObject({
    items: [{ name: "Ben Holm", roles: ["reader", "approver"] }],
  });
});
