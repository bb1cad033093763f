import { join } from "node:path";
import { placeCaret } from "../tests/page/support";
import { DEMO_MANUAL, expect, test } from "../tests/support/fixtures";
import { editConcurrently, getRow, indexNodes, openPanel } from "../tests/support/shell";

test("screenshots of every view, in test-results", async ({ startPeers, openEditor }) => {
  const [first, second, third] = await startPeers(DEMO_MANUAL, 3);
  const getId = await indexNodes(first);
  const section = getId("Fuel injectors");
  const page = await openEditor(first, "Ada Lindqvist", section);
  const saveScreenshot = async (name: string) => {
    await expect(page.getByText("Loading…")).toHaveCount(0);
    await page.screenshot({ path: join(test.info().project.outputDir, `${name}.png`) });
  };
  const step = (await first.exportNodes()).find(
    ({ parent, text }) => parent === getId("Replace an injector") && /\d+ Nm/.test(text),
  )!;
  const torque = /\d+(?= Nm)/.exec(step.text)!;
  const replaceTorque = (difference: number) =>
    ({
      op: "text",
      node: step.id,
      offset: torque.index,
      delete: torque[0].length,
      insert: String(Number(torque[0]) + difference),
    }) as const;
  await editConcurrently(first, second, async () => {
    await expect(page.getByTestId("reachability")).toHaveText("Working offline");
    await first.submitEdit("Ada Lindqvist", {
      op: "relabel",
      node: getId("Stern tube seals"),
      label: "Stern tube seal rings",
    });
    await second.submitEdit("Ben Okafor", {
      op: "relabel",
      node: getId("Stern tube seals"),
      label: "Aft stern tube seals",
    });
    await first.submitEdit("Ada Lindqvist", {
      op: "move",
      node: getId("Propeller blades"),
      parent: getId("Steering gear"),
    });
    await second.submitEdit("Mira Novak", { op: "delete", node: getId("Steering gear") });
    await second.submitEdit("Ben Okafor", { op: "delete", node: getId("Plate coolers") });
    await second.submitEdit("Ben Okafor", replaceTorque(10));
    await expect(page.getByTestId("unsent-count")).toContainText("2 edits");
    await page.goto(`${first.endpoint.editorUrl}&guide&node=${section}`);
    await expect(page.getByRole("region", { name: "Guided tour" })).toBeVisible();
    await expect(getRow(page, "5.2 Fuel injectors")).toBeVisible();
    await saveScreenshot("offline");
    await page.getByRole("button", { name: "End the tour" }).click();
  });
  const colleague = await openEditor(second, "Ben Okafor", section);
  await openEditor(third!, "Mira Novak", getId("Anodes"));
  await colleague.getByRole("combobox", { name: "Search the manual" }).fill(step.text.slice(0, 30));
  await colleague.keyboard.press("Enter");
  await expect(page.getByRole("button", { name: "People 2" })).toBeVisible();
  await expect(page.getByRole("button", { name: "Changes new" })).toBeVisible();
  await page.setViewportSize({ width: 1560, height: 800 });
  await page.getByRole("main").getByText("Draw the injector").click();
  await saveScreenshot("notice");
  for (const label of ["Changes", "Conflicts", "Memory area", "People", "History"]) {
    const panel = await openPanel(page, label);
    await expect(panel.locator("article, li").first()).toBeVisible();
    if (label === "Conflicts") await expect(panel.getByRole("article")).toHaveCount(2);
    await saveScreenshot(label.toLowerCase().replace(" ", "-"));
  }
  await page.getByRole("combobox", { name: "Search the manual" }).fill("seal");
  await expect(page.getByRole("listbox", { name: "Search results" })).toBeVisible();
  await saveScreenshot("search");
  await getRow(page, "5.2 Fuel injectors").click({ button: "right" });
  await saveScreenshot("menu");
  await page.getByRole("menuitem", { name: "Move to…" }).click();
  await page.getByRole("dialog").getByRole("combobox").fill("engine");
  await expect(page.getByRole("dialog").getByRole("option").first()).toBeVisible();
  await saveScreenshot("move");
  await page.keyboard.press("Escape");
  await page.getByRole("button", { name: "Keyboard shortcuts" }).click();
  await saveScreenshot("help");
  await page.keyboard.press("Escape");
  await page.getByRole("button", { name: "Change your name" }).click();
  await page.setViewportSize({ width: 1024, height: 700 });
  await saveScreenshot("name");
  await page.keyboard.press("Escape");
  await page.setViewportSize({ width: 760, height: 700 });
  await saveScreenshot("narrow");
});

test("screenshots of the page's states, in test-results", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(DEMO_MANUAL);
  const getId = await indexNodes(first);
  const cell = getId("Test the fuel injectors");
  const page = await openEditor(first, "Ada Lindqvist", cell);
  const saveScreenshot = (name: string) =>
    page.screenshot({ path: join(test.info().project.outputDir, `${name}.png`) });
  await placeCaret(page, cell);
  await expect(page.getByRole("button", { name: "Delete row" })).toBeVisible();
  await saveScreenshot("table");
  await second.submitEdit("Ben Okafor", { op: "delete", node: getId("Main engine intervals") });
  await expect(page.getByTestId("page-banner")).toBeVisible();
  await saveScreenshot("deleted");
  const section = getId("Fuel injectors");
  await editConcurrently(first, second, async () => {
    await first.submitEdit("Ada Lindqvist", { op: "move", node: getId("Anodes"), parent: section });
    await second.submitEdit("Ben Okafor", { op: "delete", node: section });
  });
  await page.evaluate((node) => (location.hash = `#node=${node}`), section);
  await expect(page.locator(".page-missing").first()).toBeVisible();
  await saveScreenshot("retained");
  await page.locator(".ProseMirror h1").click();
  await first.kill();
  await page.keyboard.type(" again");
  await expect(page.getByTestId("save-state")).toContainText("Not saved yet");
  await saveScreenshot("stopped");
});
