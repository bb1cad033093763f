/** The editor keeps what was typed, and reports the true state, whatever happens to its peer. */
import { cp, readFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { expectTexts, placeCaret } from "../page/support";
import { expect, test, waitForConvergence } from "../support/fixtures";
import { runKeel } from "../support/peer";
import { expectRows, getRow, pressKeys, SMALL_MANUAL } from "../support/shell";

test("eight tabs save and see each other, also after the first closes", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const node = await peer.findNodeId("Grease the wires.");
  const first = await openEditor(peer, "Ada", node);
  const others = [];
  for (let count = 1; count <= 7; count++) {
    const tab = await first.context().newPage();
    await tab.goto(first.url());
    await placeCaret(tab, node);
    await tab.keyboard.type(String(count));
    await expectTexts(first, [`Grease the wires.${"1234567".slice(0, count)}`]);
    others.push(tab);
  }
  await first.close();
  await others.at(-1)!.keyboard.type("8");
  for (const tab of others) await expectTexts(tab, ["Grease the wires.12345678"]);
});

test("text typed while the peer is down is saved by its restored backup", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const backup = `${first.dataDirectory}-backup`;
  await runKeel("backup", "--data", first.dataDirectory, "--to", backup);
  const node = await first.findNodeId("Grease the wires.");
  const page = await openEditor(first, "Ada", node);
  await placeCaret(page, node);
  await page.keyboard.type("\nNot in the backup");
  await expectTexts(page, ["Grease the wires.", "Not in the backup"]);
  await waitForConvergence(first, second);
  await first.kill();
  await page.keyboard.type(", and unsaved.");
  await expect(page.getByTestId("save-state")).toContainText("Not saved yet");

  first.dataDirectory += "-restored";
  await runKeel("restore", "--data", first.dataDirectory, "--from", backup);
  await first.start();
  const tab = await page.context().newPage();
  await tab.goto(first.endpoint.editorUrl);
  await expectTexts(tab, ["Grease the wires.", "Not in the backup, and unsaved."]);
});

test("a queue that the first release stored is sent after the upgrade", async ({
  startPeers,
  openEditor,
}) => {
  const fixtures = join(import.meta.dirname, "../../../testkit/fixtures/format-1");
  const stored = JSON.parse(await readFile(join(fixtures, "browser-queue.json"), "utf8")) as {
    section: string;
    localStorage: object;
  };
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  await peer.kill();
  peer.dataDirectory += "-released";
  // The addresses in the file `peers` may now belong to other processes.
  await cp(join(fixtures, "workstation"), peer.dataDirectory, {
    recursive: true,
    filter: (path) => basename(path) !== "peers",
  });
  await peer.start();
  const page = await openEditor(peer, "Ann", stored.section);
  // The queue has a request in flight, which expires 23 hours after the fixture was written.
  await page.clock.setSystemTime("2027-01-08T12:00:00Z");
  await page.evaluate((entries) => void Object.assign(localStorage, entries), stored.localStorage);
  await page.reload();
  await expect(page.locator(".ProseMirror")).toContainText(
    "Close the valve. Lock it.Sign the permit.Drain the line.",
  );
});

test("a rename survives a reload while the peer is down", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await getRow(page, "1 Hull").click();
  await expect(page.locator(".ProseMirror h1")).toHaveText("Hull");
  await peer.kill();
  await pressKeys(page, "F2");
  await page.keyboard.type("Shell\n");
  await expect(page.getByTestId("save-state")).toContainText("Not saved yet");
  page.on("dialog", (dialog) => void dialog.accept());
  await page.goto("about:blank");
  await peer.start();
  await page.goto(peer.endpoint.editorUrl);
  await expectRows(page, ["Manual", "1 Shell", "2 Engine", "3 Deck"]);
});

test("new sections survive a reload while the peer is down", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await getRow(page, "1 Hull").click();
  await expect(page.locator(".ProseMirror h1")).toHaveText("Hull");
  await peer.kill();
  for (const title of ["Rudder", "Anchor"]) {
    await pressKeys(page, "Control+Enter");
    await page.keyboard.type(`${title}\n`);
    await expect(page.getByTestId("save-state")).toContainText("Not saved yet");
  }
  page.on("dialog", (dialog) => void dialog.accept());
  await page.goto("about:blank");
  await peer.start();
  await page.goto(peer.endpoint.editorUrl);
  await expectRows(page, ["Manual", "1 Hull", "2 Rudder", "3 Anchor", "4 Engine", "5 Deck"]);
});

test("a frozen peer is reported, here and on its neighbour", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const pages = [await openEditor(first, "Ada"), await openEditor(second, "Ben")];
  const [own, neighbour] = pages.map((page) => page.getByTestId("reachability"));
  await expect(neighbour!).toHaveText("Connected to 1 computer");
  process.kill(first.endpoint.pid, "SIGSTOP");
  await expect(own!).toContainText("not answering");
  await expect(neighbour!).toHaveText("No other computer is reachable");
  process.kill(first.endpoint.pid, "SIGCONT");
  await expect(own!).toHaveText("Connected to 1 computer");
});

test("a revoked computer's user is told", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const page = await openEditor(second, "Ben");
  await expect(page.getByTestId("reachability")).toHaveText("Connected to 1 computer");
  type Reply = { devices: { id: string; status: string }[] };
  const { devices } = await first.api.requestJson<Reply>("GET", "/devices");
  await runKeel(
    ...["revoke", "--data", first.dataDirectory, "--admin-key", first.adminKeyFile],
    ...[
      "--lost-since",
      new Date().toISOString(),
      devices.find(({ status }) => status !== "self")!.id,
    ],
  );
  await expect(page.getByTestId("reachability")).toContainText("access was revoked");
  expect((await first.api.getStatus()).exclusion).toBeNull();
});

test("the user is told when a restart ends Work offline", async ({ startPeers, openEditor }) => {
  const [peer] = await startPeers(SMALL_MANUAL, 1);
  const page = await openEditor(peer, "Ada");
  await page.getByRole("switch", { name: "Work offline" }).click();
  await expect(page.getByTestId("reachability")).toHaveText("Working offline");
  await peer.kill();
  await peer.start();
  await expect(page.getByTestId("notices")).toContainText("ended when Keel restarted");
  await page.getByRole("button", { name: "Go offline again" }).click();
  await expect(page.getByTestId("reachability")).toHaveText("Working offline");
});

test("after a kill, only the edits that no other computer has are counted", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const page = await openEditor(first, "Ada");
  const rename = (label: string) => first.submitEdit("Ada", { op: "relabel", node: "root", label });
  for (let count = 0; count < 40; count++) await rename(`Shared ${count}`);
  await expect.poll(async () => (await first.api.getStatus()).unsentEditCount).toBe(0);
  await second.kill();
  await rename("Unsent");
  await first.kill();
  await first.start();
  await page.reload();
  await expect(page.getByTestId("unsent-count")).toHaveText("1 edit not yet on another computer");
});
