/** A change acts on what its user saw, however long it waits for the peer or in a dialog. */
import type { Operation } from "../../src/api/types";
import { createTextPosition } from "../../src/page/model/anchors";
import { holdReplies } from "../support/delays";
import { expect, waitUntilSaved } from "../support/fixtures";
import { createSection, getRow, indexNodes, openPanel, pressKeys } from "../support/shell";
import { createLine, test, type OpenSection } from "./open-section";
import {
  clickAction,
  createParagraph,
  createTable,
  selectRange,
  sendClipboardEvent,
} from "./support";

/** Runs `input` while the peer is down. The peer has `operation` before the tab sends its queue. */
async function raceQueue(
  { page, peer }: OpenSection,
  input: () => Promise<unknown>,
  operation: Operation,
) {
  await peer.kill();
  await input();
  await page.route(/\/api\/v1\/(tables\/[^/]+\/)?edits$/, (route) => route.abort());
  await peer.start();
  await peer.submitEdit("Bo", operation);
  // After a restart the peer edits under another site, as if Bo had used another peer.
  await peer.kill();
  await peer.start();
  await page.unrouteAll({ behavior: "wait" });
  await waitUntilSaved(page);
}

test("a queued correction of a number conflicts with a colleague's", async ({ openSection }) => {
  const section = await openSection(createParagraph("Torque to 50 Nm."));
  const node = await section.peer.findNodeId("Torque to 50 Nm.");
  await section.selectText("Torque to 50| Nm.");
  const operation = { op: "text", node, offset: 10, delete: 1, insert: "6" } as const;
  await raceQueue(section, () => pressKeys(section.page, "Backspace", "5"), operation);
  const { text, conflicts } = (await section.peer.exportNodes()).find(({ id }) => id === node)!;
  expect(text).toBe("Torque to 55 Nm.");
  expect(conflicts!.flatMap(({ values }) => values)).toEqual([
    "Torque to 55 Nm.",
    "Torque to 60 Nm.",
  ]);
});

test("a queued digit conflicts with a colleague's exponent", async ({ openSection }) => {
  const section = await openSection(createParagraph("Limit 106 Pa"));
  const node = await section.peer.findNodeId("Limit 106 Pa");
  await section.selectText("Limit 1|06 Pa");
  const operation = { op: "addMark", node, from: 8, to: 9, type: "superscript" } as const;
  await raceQueue(section, () => pressKeys(section.page, "Backspace", "2"), operation);
  const exported = (await section.peer.exportNodes()).find(({ id }) => id === node)!;
  expect(exported.text).toBe("Limit 206 Pa");
  expect(exported.marks ?? []).toEqual([]);
  expect(exported.conflicts!.flatMap(({ values }) => values)).toEqual(["206", "106"]);
});

for (const isRaised of [false, true]) {
  test(`a queued ${isRaised ? "removal" : "addition"} of an exponent conflicts with a colleague's digit`, async ({
    openSection,
  }) => {
    const marks = isRaised ? [{ from: 8, to: 9, type: "superscript", attributes: {} }] : [];
    const section = await openSection(createParagraph("Top"), {
      ...createParagraph("Limit 106 Pa"),
      marks,
    });
    const { page, peer } = section;
    const node = await peer.findNodeId("Limit 106 Pa");
    await section.selectText("Top|");
    const toggleExponent = async () => {
      // The page is read after this key is saved, and before the mark is sent.
      await pressKeys(page, "s");
      await selectRange(page, createTextPosition(node, 8), createTextPosition(node, 9));
      await clickAction(page, "Superscript");
    };
    await raceQueue(section, toggleExponent, {
      op: "text",
      node,
      offset: 6,
      delete: 1,
      insert: "2",
    });
    const exported = (await peer.exportNodes()).find(({ id }) => id === node)!;
    expect(exported.text).toBe("Limit 206 Pa");
    expect(exported.marks ?? []).toHaveLength(marks.length);
    expect(exported.conflicts!.flatMap(({ values }) => values)).toEqual(["206", "106"]);
  });
}

const repeatKey = (key: string, count: number) => Array<string>(count).fill(key);

const KEYS_AFTER_JOIN: [keys: string[], expected: string][] = [
  [["Backspace", ..."; "], "Stop it; |Vent|Open at 4 bar."],
  [[" ", "End", ...repeatKey("ArrowLeft", 5), "Backspace", "6"], "Stop it. |Vent|Open at 6 bar."],
  [["End", ..." Wait.", "Enter", ..."Fill"], "Stop it.|Vent|Open at 4 bar. Wait.|Fill"],
  [[...repeatKey("Delete", 4), ..."Shut"], "Stop it.|Vent|Shut at 4 bar."],
  [["Enter", "End", ..." Wait."], "Stop it.|Vent|Open at 4 bar. Wait."],
  [["ArrowLeft", ...repeatKey("Shift+ArrowRight", 5), ";"], "Stop it;|Vent| at 4 bar."],
  [[...repeatKey("ArrowRight", 5), "Enter", "End", "!"], "Stop it.|Vent|Open |at 4 bar.!"],
  [[...repeatKey("ArrowLeft", 3), "Enter", "End", "!"], "Stop |it.|Vent|Open at 4 bar.!"],
];

for (const [keys, expected] of KEYS_AFTER_JOIN) {
  test(`keys after a refused join give "${expected}"`, async ({ openSection }) => {
    const steps = ["Stop it.", "Open at 4 bar."].map((text) => createLine("step", text));
    const section = await openSection(createLine("procedure", "", ...steps));
    const { page, peer } = section;
    const { id: after, parent } = await peer.api.getNode(await peer.findNodeId("Stop it."));
    await section.selectText("|Open at 4 bar.");
    const operation = {
      op: "insert",
      parent: parent!,
      after,
      node: createLine("step", "Vent"),
    } as const;
    await raceQueue(section, () => pressKeys(page, "Backspace", ...keys), operation);
    await section.expectExport("procedure:", ...expected.split("|").map((text) => ` step:${text}`));
    expect(await peer.api.requestJson("GET", "/conflicts", {})).toMatchObject({ items: [] });
  });
}

test("a substep stays in its step after a refused join and a split", async ({ openSection }) => {
  const steps = [
    createLine("step", "Stop it."),
    createLine("step", "Open.", createLine("step", "Lift")),
  ];
  const section = await openSection(createLine("procedure", "", ...steps));
  const { page, peer } = section;
  const { id: after, parent } = await peer.api.getNode(await peer.findNodeId("Stop it."));
  await section.selectText("|Open.");
  const keys = ["Backspace", ...repeatKey("ArrowLeft", 3), "Enter"];
  const node = createLine("step", "Vent");
  const operation = { op: "insert", parent: parent!, after, node } as const;
  await raceQueue(section, () => pressKeys(page, ...keys), operation);
  await section.expectExport(
    "procedure:",
    " step:Stop ",
    " step:it.",
    " step:Vent",
    " step:Open.",
    "  step:Lift",
  );
});

test("a refused join divides no number that was retyped at the junction", async ({
  openSection,
}) => {
  const steps = ["Stop it.", "40 bar"].map((text) => createLine("step", text));
  const section = await openSection(createLine("procedure", "", ...steps));
  const { page, peer } = section;
  const { id: after, parent } = await peer.api.getNode(await peer.findNodeId("Stop it."));
  await section.selectText("|40 bar");
  const retypeJunction = async () => {
    await pressKeys(page, "Backspace", "Delete", "Backspace");
    await page.keyboard.insertText("; 5");
  };
  await raceQueue(section, retypeJunction, {
    op: "insert",
    parent: parent!,
    after,
    node: createLine("step", "Vent"),
  });
  await section.expectExport("procedure:", " step:Stop it", " step:Vent", " step:; 50 bar");
});

test("a queued step keeps its position after its sibling is indented", async ({ openSection }) => {
  const steps = ["Stop", "Close", "Open"].map((text) => createLine("step", text));
  const section = await openSection(createLine("procedure", "", ...steps));
  const getId = await indexNodes(section.peer);
  await section.selectText("Close|");
  const operation = { op: "move", node: getId("Close"), parent: getId("Stop") } as const;
  await raceQueue(section, () => section.page.keyboard.type("\nVent"), operation);
  await section.expectExport(
    "procedure:",
    " step:Stop",
    "  step:Close",
    " step:Vent",
    " step:Open",
  );
});

test("a queued split lists a step that was indented meanwhile", async ({ openSection }) => {
  const steps = ["Stop it. Drain it.", "Open"].map((text) => createLine("step", text));
  const section = await openSection(createLine("procedure", "", ...steps));
  const getId = await indexNodes(section.peer);
  await section.selectText("Stop it. |Drain it.");
  const node = getId("Open");
  const operation = { op: "move", node, parent: getId("Stop it. Drain it.") } as const;
  await raceQueue(section, () => pressKeys(section.page, "Enter"), operation);
  await openPanel(section.page, "Conflicts");
  await expect(section.page.getByText("The order has changed")).toBeVisible();
});

test("a queued deletion keeps a section that was moved in", async ({ openSection }) => {
  const section = await openSection(createParagraph("End"), createSection("Spares", "None"));
  const getId = await indexNodes(section.peer);
  await section.selectText("End|", "None|");
  const operation = { op: "move", node: getId("Valves"), parent: getId("Spares") } as const;
  await raceQueue(section, () => pressKeys(section.page, "Delete"), operation);
  await section.expectExport(
    "para:End",
    "section:Spares",
    " section:Valves",
    "  para:Close the valve.",
  );
});

test("a confirmed deletion keeps a section that was moved in meanwhile", async ({
  openSection,
}) => {
  const { page, peer, id } = await openSection(
    ...Array<string>(100).fill("Old").map(createParagraph),
  );
  const node = await peer.findNodeId("Valves");
  await getRow(page, "1.1 Pumps").click();
  await pressKeys(page, "Delete");
  await expect(page.getByRole("dialog")).toContainText("100 items");
  await peer.submitEdit("Bo", { op: "move", node, parent: id });
  await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
  await expect(getRow(page, "1.1 Pumps (incomplete)")).toBeVisible();
  expect((await peer.api.getNode(node)).state).toBe("live");
});

test("a rename in the outline conflicts with a colleague's", async ({ openSection }) => {
  const { page, peer, id } = await openSection(createParagraph("Text"));
  await getRow(page, "1.1 Pumps").click();
  await pressKeys(page, "F2", "End", "!");
  await peer.submitEdit("Bo", { op: "relabel", node: id, label: "Fans" });
  await pressKeys(page, "Enter");
  const listSides = async () =>
    (await peer.exportNodes()).flatMap(({ conflicts }) => conflicts?.[0]?.values ?? []);
  await expect.poll(listSides).toEqual(["Pumps!", "Fans"]);
});

test("a move asks if its section was split meanwhile", async ({ openSection }) => {
  const { page, peer, id } = await openSection(createParagraph("One"), createParagraph("Two"));
  await getRow(page, "1.1 Pumps").click();
  await Promise.all([page.waitForResponse(`**/nodes/${id}`), pressKeys(page, "Control+m")]);
  await page.getByRole("dialog").getByRole("combobox").fill("Valves");
  await expect(page.getByRole("option")).toContainText("Valves");
  await peer.submitEdit("Bo", { op: "split", node: id, at: await peer.findNodeId("Two") });
  await pressKeys(page, "Enter");
  await expect(page.getByRole("dialog", { name: "Move only the rest?" })).toBeVisible();
});

test("Replace all changes nothing that its preview lacked", async ({ openSection }) => {
  const section = await openSection(createParagraph("Fill with VG46."));
  const { page, peer, id } = section;
  const panel = await openPanel(page, "Replace");
  await panel.getByLabel("Replace with").fill("VG68");
  await panel.getByLabel("Find", { exact: true }).fill("VG46");
  await expect(panel).toContainText("1 occurrence in");
  await peer.submitEdit("Bo", { op: "insert", parent: id, node: createParagraph("Never VG46.") });
  await panel.getByRole("button", { name: "Replace all" }).click();
  await expect(panel).toContainText("2 occurrences in");
  await section.expectExport("para:Fill with VG46.", "para:Never VG46.");
});

test("a correction that repeats a queued undo is saved once", async ({ openSection }) => {
  const section = await openSection(createParagraph("Set 50"));
  const { page, peer } = section;
  await section.selectText("Set 5|0", "Set 50|");
  await pressKeys(page, "5");
  await section.expectExport("para:Set 55");
  await peer.kill();
  await pressKeys(page, "Control+z", "End", "Backspace", "0");
  await expect(page.locator(".ProseMirror")).toContainText("Set 50");
  await peer.start();
  await section.expectExport("para:Set 50");
});

test("a queued paste of a cut step keeps its position too", async ({ openSection }) => {
  const steps = ["Vent", "Stop", "Close", "Open"].map((text) => createLine("step", text));
  const section = await openSection(createLine("procedure", "", ...steps));
  const { page, peer } = section;
  const getId = await indexNodes(peer);
  await section.selectText("|Vent", "|Stop");
  const clipboard = await sendClipboardEvent(page, "cut", {});
  await section.selectText("Close|");
  const operation = { op: "move", node: getId("Close"), parent: getId("Stop") } as const;
  await raceQueue(section, () => sendClipboardEvent(page, "paste", clipboard), operation);
  await section.expectExport(
    "procedure:",
    " step:Stop",
    "  step:Close",
    " step:Vent",
    " step:Open",
  );
  expect(await peer.api.requestJson("GET", "/conflicts")).toMatchObject({ items: [] });
});

test("a confirmed deletion of a long list keeps what was moved into its unloaded part", async ({
  openSection,
}) => {
  const steps = Array.from({ length: 130 }, () => createLine("step", "Old"));
  const section = await openSection(
    createParagraph("Top"),
    createLine("procedure", "", ...steps),
    createParagraph("End"),
  );
  const { page, peer } = section;
  const node = await peer.findNodeId("Close the valve.");
  const { parent } = await peer.api.getNode(await peer.findNodeId("Old"));
  await section.selectText("Top|", "|End");
  await pressKeys(page, "Delete");
  await expect(page.getByRole("dialog")).toBeVisible();
  await Promise.all([
    page.waitForResponse("**/pages/*"),
    peer.submitEdit("Bo", { op: "move", node, parent: parent! }),
  ]);
  await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
  await expect.poll(async () => (await peer.api.getNode(parent!)).state).toBe("retained");
});

test("Delete table keeps a row that was moved into the unloaded part of a long table", async ({
  openSection,
}) => {
  const rows = Array.from({ length: 130 }, (_, index) => [`M${index}.`]);
  const section = await openSection(
    createTable(["Spare"]),
    createParagraph("Top"),
    createTable(...rows),
  );
  const { page, peer } = section;
  const getParent = async (id: string) => (await peer.api.getNode(id)).parent!;
  const node = await getParent(await peer.findNodeId("Spare"));
  const parent = await getParent(await getParent(await peer.findNodeId("M0.")));
  await page.route(
    "**/api/v1/edits",
    async (route) => {
      await peer.submitEdit("Bo", { op: "move", node, parent });
      await route.fallback();
    },
    { times: 1 },
  );
  await section.selectText("M0.|");
  await clickAction(page, "Delete table");
  await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
  await expect.poll(async () => (await peer.api.getNode(parent)).state).toBe("retained");
});

test("a caret key that cancels a waiting Delete table causes a notice", async ({ openSection }) => {
  const rows = Array.from({ length: 130 }, (_, index) => [`M${index}.`]);
  const section = await openSection(createParagraph("Top"), createTable(...rows));
  const { page } = section;
  const { held, release } = await holdReplies(page, "**/nodes/*/size", "nodeCount");
  await section.selectText("M0.|");
  await clickAction(page, "Delete table");
  await held;
  await page.keyboard.press("ArrowDown");
  release();
  await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
  await expect(page.getByTestId("notices")).toContainText("Nothing was deleted");
});

for (const op of ["delete", "move"] as const) {
  test(`a queued join keeps its text after a colleague's ${op} of the first paragraph`, async ({
    openSection,
  }) => {
    const section = await openSection(...["Top", "Stop.", "Vent."].map(createParagraph));
    const getId = await indexNodes(section.peer);
    await section.selectText("|Vent.");
    const node = getId("Stop.");
    const operation = op === "move" ? { op, node, parent: getId("Valves") } : { op, node };
    await raceQueue(section, () => pressKeys(section.page, "Backspace"), operation);
    await section.expectExport("para:Top", "para:Vent.");
  });
}

test("a queued paste of a step that was cut before a reload keeps its position", async ({
  openSection,
}) => {
  const steps = ["Vent", "Stop", "Close", "Open"].map((text) => createLine("step", text));
  const section = await openSection(createLine("procedure", "", ...steps));
  const { page, peer } = section;
  const getId = await indexNodes(peer);
  await section.selectText("|Vent", "|Stop");
  const clipboard = await sendClipboardEvent(page, "cut", {});
  await waitUntilSaved(page);
  await page.reload();
  await expect(page.locator(".ProseMirror")).toContainText("Close");
  await section.selectText("Close|");
  const operation = { op: "move", node: getId("Close"), parent: getId("Stop") } as const;
  await raceQueue(section, () => sendClipboardEvent(page, "paste", clipboard), operation);
  const exported = (await peer.exportNodes()).filter(({ type }) => type === "step");
  expect(exported.map(({ text }) => text)).toEqual(["Stop", "Close", "Vent", "Open"]);
});

test("a deleted table leaves the page when the caret leaves a cell without an entry", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("Top"), createTable(["M8", "25"], ["M10"]));
  const { page, peer } = section;
  const node = (await peer.exportNodes()).find(({ type }) => type === "table")!.id;
  await page.locator(".ProseMirror td p").last().click();
  await peer.submitEdit("Bo", { op: "delete", node });
  await expect(page.locator(".page-banner")).toContainText("Bo deleted this table");
  await section.selectText("Top|");
  await expect(page.locator(".ProseMirror table")).toHaveCount(0);
});

test("a deletion keeps a paragraph whose move to the same position the page had not read", async ({
  openSection,
}) => {
  const section = await openSection(...["Stop", "Lock", "Open"].map(createParagraph));
  const { page, peer, id: parent } = section;
  const [after, node] = [await peer.findNodeId("Stop"), await peer.findNodeId("Lock")];
  await section.selectText("|Lock", "|Open");
  await raceQueue(section, () => pressKeys(page, "Delete"), { op: "move", node, parent, after });
  await section.expectExport("para:Stop", "para:Lock", "para:Open");
  expect(await peer.api.requestJson("GET", "/conflicts")).toMatchObject({
    items: [{ kind: "moved_while_deleted", node }],
  });
});

test("a queued merge covers no row that a colleague has inserted", async ({ openSection }) => {
  const section = await openSection(createTable(["M8", "25"], ["M9", ""]));
  const { page, peer } = section;
  const row = await peer.api.getNode((await peer.api.getNode(await peer.findNodeId("25"))).parent!);
  await section.selectText("|25");
  const content = createTable(["M4", ""]).children![0]!;
  const operation = { op: "insert", parent: row.parent!, after: row.id, node: content } as const;
  await raceQueue(section, () => clickAction(page, "Merge down"), operation);
  await expect(page.getByTestId("notices")).toContainText("The table has changed meanwhile");
  await expect(page.locator(".ProseMirror [rowspan='2']")).toHaveCount(0);
});

test("a queued row deletion conflicts with a colleague's value", async ({ openSection }) => {
  const section = await openSection(createTable(["M8", "25"], ["M9", "40"]));
  const node = await section.peer.findNodeId("25");
  await section.selectText("|25");
  const operation = { op: "text", node, offset: 1, delete: 1, insert: "8" } as const;
  await raceQueue(section, () => clickAction(section.page, "Delete row"), operation);
  expect(await section.peer.api.requestJson("GET", "/conflicts")).toMatchObject({
    items: [{ kind: "edited_while_deleted", node }],
  });
});

test("a queued column deletion in a partly loaded table lists only a colleague's unseen values", async ({
  openSection,
}) => {
  const rows = Array.from({ length: 400 }, (_, index) => [`M${index}`, `${index} Nm`]);
  const section = await openSection(createTable(...rows));
  const { page, peer } = section;
  const getId = await indexNodes(peer);
  const createSplice = (text: string) =>
    ({ op: "text", node: getId(text), offset: 0, delete: 1, insert: "8" }) as const;
  // An edit of an unloaded row, by a site that has no edit in the loaded rows.
  await peer.kill();
  await peer.start();
  await peer.submitEdit("Cy", createSplice("398 Nm"));
  await page.reload();
  await expect(page.locator(".ProseMirror")).toContainText("0 Nm");
  await section.selectText("|0 Nm");
  await raceQueue(section, () => clickAction(page, "Delete column"), createSplice("399 Nm"));
  expect((await peer.api.getNode(getId("398 Nm"))).state).toBe("deleted");
  expect(await peer.api.requestJson("GET", "/conflicts")).toMatchObject({
    items: [{ kind: "edited_while_deleted", node: getId("399 Nm") }],
  });
});
