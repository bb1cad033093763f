import { DEMO_MANUAL, expect, test } from "../support/fixtures";
import {
  createSection,
  editConcurrently,
  getRow,
  indexNodes,
  openPanel,
  pressKeys,
  SMALL_MANUAL,
} from "../support/shell";

test("the address alone shows no content until editorUrl has been opened", async ({
  startPeers,
  page,
}) => {
  const [, peer] = await startPeers(SMALL_MANUAL);
  const address = `http://${peer.endpoint.http}/`;
  const response = await page.goto(address);
  expect(response!.headers()["content-security-policy"]).toContain(
    "default-src 'none'; script-src 'self';",
  );
  await expect(page.getByRole("heading")).toHaveText("Open Keel with its editor link");
  await page.goto(peer.endpoint.editorUrl);
  await expect(page.getByRole("dialog", { name: "What is your name?" })).toBeVisible();
  await page.goto(address);
  await expect(page.locator("[role=treeitem]")).toHaveCount(4);
  for (const name of ["missing.js", "..%2Findex.html"]) {
    const reply = await page.request.get(`${address}assets/${name}`);
    expect(reply.status(), name).toBe(404);
  }
});

test("markup in titles, text and names stays text in every view", async ({
  startPeers,
  openEditor,
}) => {
  const markup = '<b id="injected">bold</b>';
  const children = [createSection(markup, `Text ${markup}`)];
  const [first, second] = await startPeers({ type: "book", label: "Manual", children });
  const node = (await indexNodes(first))(markup);
  const page = await openEditor(first, "Ada", node);
  await openEditor(second, markup, node);
  await expect(getRow(page, `1 ${markup}`)).toContainText(markup);
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada", { op: "relabel", node, label: `${markup} 1` });
    await second.submitEdit(markup, { op: "relabel", node, label: `${markup} 2` });
  });
  for (const label of ["Conflicts", "Changes", "People"]) {
    await expect(await openPanel(page, label)).toContainText(markup);
    await expect(page.locator("#injected")).toHaveCount(0);
  }
  await page.getByRole("combobox", { name: "Search the manual" }).fill("text bold");
  await expect(page.getByRole("listbox", { name: "Search results" })).toContainText(
    `Text ${markup}`,
  );
  await expect(page.locator("#injected")).toHaveCount(0);
});

test("keys reach the panels and the help, and focus returns", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(SMALL_MANUAL);
  const page = await openEditor(peer, "Ada");
  await expect(getRow(page, "1 Hull")).toBeVisible();
  await pressKeys(page, "Control+k", "F6", "ArrowDown");
  await expect(getRow(page, "1 Hull")).toHaveCSS("outline-style", "solid");
  await pressKeys(page, "Alt+1");
  await expect(page.getByRole("complementary", { name: "Conflicts" })).toBeFocused();
  await pressKeys(page, "Escape");
  await expect(page.getByRole("tree")).toBeFocused();
  await pressKeys(page, "Control+/");
  await expect(page.getByRole("dialog")).toContainText("Alt+Shift+Right");
  await pressKeys(page, "Escape");
  await expect(page.getByRole("tree")).toBeFocused();
});

test("a half-screen window with an open panel shows every toolbar button and indicator", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(DEMO_MANUAL);
  const page = await openEditor(peer, "Ada", await peer.findNodeId("Fuel injectors"));
  await page.setViewportSize({ width: 680, height: 700 });
  await openPanel(page, "History");
  await expect(page.getByRole("button", { name: "Reference" })).toBeVisible();
  // The catch-up indicator is left out, because it can disappear between the listing and its check.
  const controls = page.locator(".page-toolbar button, .indicator:not([data-testid=catch-up])");
  for (const control of await controls.all()) {
    await expect(control).toBeInViewport({ ratio: 0.99 });
  }
});
