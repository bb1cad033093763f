import { mkdir, writeFile } from "node:fs/promises";
import type { Page } from "@playwright/test";
import { expect, test as base, waitForConvergence, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { createDiagram, storeDiagram } from "../support/pictures";
import { issueRelease } from "../support/publish";
import { editConcurrently, openPanel, pressKeys } from "../support/shell";
import {
  clickAction,
  createManual,
  createParagraph,
  createTable,
  describeExport,
  getText,
  placeCaret,
  sendClipboardEvent,
} from "./support";

const MANUAL = createManual(
  createParagraph("Isolate the pump."),
  { type: "procedure", children: [{ type: "step", text: "Remove the cover." }] },
  createTable(["Seal", "Gasket"]),
  createParagraph("Refit the cover."),
);

const createFile = (name: string, mimeType: string, content: string | Buffer) => ({
  name,
  mimeType,
  buffer: Buffer.from(content),
});
const createSvgFile = (width: number, content = "") =>
  createFile("pump.svg", "image/svg+xml", createDiagram(width, content));

/** Each test picture has a width of its own. */
async function expectPictures(page: Page, widths: number[], scope = ".ProseMirror"): Promise<void> {
  const listWidths = () =>
    page
      .locator(`${scope} img[src]`)
      .evaluateAll((images: HTMLImageElement[]) => images.map((image) => image.naturalWidth));
  await expect.poll(listWidths).toEqual(widths);
}

async function chooseFiles(
  page: Page,
  open: () => Promise<void>,
  ...files: ReturnType<typeof createFile>[]
) {
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), open()]);
  await chooser.setFiles(files);
}

async function pastePhoto(page: Page, width: number): Promise<void> {
  await page.evaluate(async (width) => {
    const canvas = new OffscreenCanvas(width, 2000);
    // Noise makes the file as large as a photo's.
    const pixels = Uint8ClampedArray.from(
      { length: 4 * width * canvas.height },
      (_, index) => (Math.sin(index) * 1e6) & 255,
    );
    canvas.getContext("2d")!.putImageData(new ImageData(pixels, width), 0, 0);
    await navigator.clipboard.write([
      new ClipboardItem({ "image/png": await canvas.convertToBlob() }),
    ]);
  }, width);
  await pressKeys(page, "Control+v");
  await expectPictures(page, [width]);
}

const addFiles = (page: Page, ...files: ReturnType<typeof createFile>[]) =>
  chooseFiles(page, () => clickAction(page, "Picture"), ...files);

const test = base.extend<{ editor: { peer: TestPeer; page: Page } }>({
  /** The editor of a single peer, with the caret after the first paragraph. */
  editor: async ({ startPeers, openEditor }, use) => {
    const [peer] = await startPeers(MANUAL, 1);
    const page = await openEditor(peer, "Ada", await peer.findNodeId("Pumps"));
    await placeCaret(page, await peer.findNodeId("Isolate the pump."));
    await use({ peer, page });
  },
});

test("pictures that are pasted, dropped and chosen offline survive a kill and reach a colleague", async ({
  startPeers,
  openEditor,
}) => {
  const [office, laptop] = await startPeers(MANUAL);
  const section = await office.findNodeId("Pumps");
  const page = await openEditor(laptop, "Ada", section);
  await office.api.setOnline(false);

  await placeCaret(page, await office.findNodeId("Isolate the pump."));
  await pastePhoto(page, 300);
  await page.keyboard.type("Nameplate\nCheck the type.");
  const dataTransfer = await page.evaluateHandle((svg) => {
    const transfer = new DataTransfer();
    transfer.items.add(new File([svg], "cover.svg", { type: "image/svg+xml" }));
    return transfer;
  }, createDiagram(400));
  const step = getText(page, await office.findNodeId("Remove the cover."));
  await step.scrollIntoViewIfNeeded();
  const { x, y } = (await step.boundingBox())!;
  await step.dispatchEvent("drop", { dataTransfer, clientX: x + 80, clientY: y + 10 });
  await expectPictures(page, [300, 400]);
  await placeCaret(page, await office.findNodeId("Seal"));
  await addFiles(page, createSvgFile(120));
  await expectPictures(page, [300, 400, 120]);
  await waitUntilSaved(page);

  await laptop.kill();
  await laptop.start();
  await page.reload();
  await expectPictures(page, [300, 400, 120]);
  await expect(page.getByTestId("unsent-count")).toContainText("and 3 pictures not yet on another");
  const colleague = await openEditor(office, "Ben", section);
  await office.api.setOnline(true);
  await expectPictures(colleague, [300, 400, 120]);
  await expect(page.getByTestId("unsent-count")).toContainText("also on another computer");
  expect(await describeExport(office, section)).toEqual([
    "para:Isolate the pump.",
    "image:Nameplate",
    "para:Check the type.",
    "procedure:",
    " step:Remove the cover.",
    "  image:",
    "table:",
    " row:",
    "  entry:Seal",
    "   image:",
    "  entry:Gasket",
    "para:Refit the cover.",
  ]);
  for (const format of ["html", "xml"] as const) {
    const text = await office.exportText(format);
    expect(text.match(/data:image\//g)).toHaveLength(3);
    expect(text).toBe(await laptop.exportText(format));
  }
});

test("a placeholder stands for a picture until a computer that has it is reachable", async ({
  startPeers,
  openEditor,
}) => {
  const [office, laptop] = await startPeers(MANUAL);
  const parent = await office.findNodeId("Pumps");
  await laptop.api.setOnline(false);
  const sha256 = await storeDiagram(laptop, 400);
  await office.submitEdit("Ben", {
    op: "insert",
    parent,
    node: { type: "image", text: "Bilge pump", attributes: { blob: sha256 } },
  });

  const page = await openEditor(office, "Ada", parent);
  await expect(page.getByText("This picture has not reached this computer yet.")).toBeVisible();
  await expect(page.getByTestId("missing-pictures")).toHaveText("1 picture still to arrive");
  await laptop.api.setOnline(true);

  await expectPictures(page, [400]);
  await expect(page.getByTestId("missing-pictures")).toBeHidden();
});

test("a picture is replaced, moved, copied and deleted, and no key in a caption removes it", async ({
  editor: { peer, page },
}) => {
  const pictures = page.getByRole("img", { name: "Picture" });
  await addFiles(page, createSvgFile(400), createSvgFile(200));
  await expectPictures(page, [400, 200]);
  await pressKeys(page, "Backspace", "Delete");
  await page.keyboard.type("Bilge pump, seen from aft");
  await waitUntilSaved(page);
  await expectPictures(page, [400, 200]);
  const node = await peer.findNodeId("Bilge pump, seen from aft");

  await pictures.first().click();
  await chooseFiles(
    page,
    () => page.getByRole("button", { name: "Replace the picture" }).click(),
    createSvgFile(300),
  );
  await expectPictures(page, [300, 200]);
  await pictures.first().click();
  const cut = await sendClipboardEvent(page, "cut", {});
  expect(cut["text/html"]).toContain('<img src="data:image/svg');
  await expectPictures(page, [200]);
  await placeCaret(page, await peer.findNodeId("Refit the cover."));
  await sendClipboardEvent(page, "paste", cut);
  await sendClipboardEvent(page, "paste", cut);
  await waitUntilSaved(page);
  await expectPictures(page, [200, 300, 300]);
  expect((await peer.api.getNode(node)).state).toBe("live");

  await pictures.first().click();
  await pressKeys(page, "Delete");
  await expectPictures(page, [300, 300]);
  await pressKeys(page, "Control+z");
  await expectPictures(page, [200, 300, 300]);
  await pictures.last().hover();
  await page.getByRole("button", { name: "Delete the picture" }).last().click();
  await waitUntilSaved(page);
  await expectPictures(page, [200, 300]);
});

test("an unsupported, oversized or damaged file gets a message, and the others are added", async ({
  editor: { page },
}) => {
  await addFiles(
    page,
    createFile("scan.tiff", "image/tiff", "II*"),
    createFile("photo.jpg", "image/jpeg", Buffer.alloc(17 << 20)),
    createFile("notes.png", "image/png", "text"),
    createSvgFile(200),
  );

  await expectPictures(page, [200]);
  await expect(page.getByTestId("notices").locator(".notice")).toHaveText([
    "“scan.tiff” was not added. A picture must be a PNG, JPEG, GIF, WebP or SVG file.",
    "“photo.jpg” was not added. It has 17 MB, and the limit is 16 MB.",
    "“notes.png” was not added. It is damaged, or is not a picture.",
  ]);
});

test("pasted HTML keeps its embedded pictures, and says if others are left out", async ({
  startPeers,
  openEditor,
}) => {
  const [peer] = await startPeers(createManual(createParagraph("Start")), 1);
  const section = await peer.findNodeId("Pumps");
  const page = await openEditor(peer, "Ada", section);
  await placeCaret(page, await peer.findNodeId("Start"));
  const image = `<img src="data:image/svg+xml;base64,${btoa(createDiagram(200))}">`;

  await sendClipboardEvent(page, "paste", {
    "text/html": `<p>One ${image}</p><ol><li>Two ${image}</li></ol><p>Three <img src="clip_image001.png"></p>`,
  });

  await expectPictures(page, [200, 200]);
  await expect(page.getByTestId("notices")).toContainText("Some pictures did not come");
  await waitUntilSaved(page);
  expect(await describeExport(peer, section)).toEqual([
    "para:Start",
    "para:One",
    "image:",
    "procedure:",
    " step:Two",
    "  image:",
    "para:Three",
  ]);
});

test("an SVG runs no script in the page, in the export, or at its own address", async ({
  editor: { peer, page },
  browser,
}) => {
  const viewer = await browser.newPage({
    extraHTTPHeaders: { authorization: `Bearer ${peer.api.token}` },
  });
  const messages: string[] = [];
  for (const tab of [page, viewer]) tab.on("console", (message) => messages.push(message.text()));
  const file = createSvgFile(200, "<script>console.log('script ran')</script>");

  await addFiles(page, file);
  await expectPictures(page, [200]);
  await waitUntilSaved(page);
  const { attributes } = (await peer.exportNodes()).find(({ type }) => type === "image")!;
  await viewer.goto(`http://${peer.endpoint.http}/api/v1/export?format=html`);
  await expectPictures(viewer, [200], "body");
  await viewer.goto(`http://${peer.endpoint.http}/api/v1/blobs/${attributes.blob}`);
  await expect(viewer.locator("circle").first()).toBeVisible();
  expect(messages).not.toContain("script ran");

  // Without Keel's policy the same file does run it.
  await viewer.goto(`data:image/svg+xml;base64,${file.buffer.toString("base64")}`);
  await expect.poll(() => messages).toContain("script ran");
  await viewer.close();
});

test("imported pictures show as blocks, in sentences and in reused content on another peer", async ({
  startPeers,
  openEditor,
}, testInfo) => {
  const formatMedia = (name: string, file: string) =>
    `<${name}><imageobject><imagedata fileref="${file}"/></imageobject></${name}>`;
  const files = {
    "large.svg": createDiagram(400),
    "small.svg": createDiagram(60),
    "pump.xml": `<section xmlns="http://docbook.org/ns/docbook"><title>Bilge pump</title>
      <para>Look for ${formatMedia("inlinemediaobject", "small.svg")} on the panel.</para>
      <figure><title>Suction side</title>${formatMedia("mediaobject", "large.svg")}</figure></section>`,
    "valve.dita": `<!DOCTYPE topic PUBLIC "-//OASIS//DTD DITA Topic//EN" "topic.dtd">
      <topic id="valve"><title>Valve</title><body><note id="sign">See <image href="small.svg"/></note>
      <note conref="#valve/sign"/></body></topic>`,
  };
  await mkdir(testInfo.outputDir, { recursive: true });
  for (const [name, content] of Object.entries(files))
    await writeFile(testInfo.outputPath(name), content);
  const [office, laptop] = await startPeers({ type: "book", label: "Manual" });

  await office.importFiles(testInfo.outputPath("pump.xml"), testInfo.outputPath("valve.dita"));
  await waitForConvergence(office, laptop);

  const page = await openEditor(laptop, "Ada", await office.findNodeId("Manual"));
  await expectPictures(page, [60, 400, 60, 60]);
  await expect(page.locator(".ProseMirror")).not.toContainText("[Image");
});

test("a pasted photo is on the sheet that the browser prints", async ({
  editor: { peer, page },
  openEditor,
}) => {
  await pastePhoto(page, 321);
  await waitUntilSaved(page);
  // This page has never shown the picture, so the browser has not decoded it.
  const reader = await openEditor(peer, "Ben", await peer.findNodeId("Valves"));
  // A failed request would make the editor verify its peer again, and print no export meanwhile.
  await reader.route("**/blobs/*", () => {});
  await reader.getByRole("treeitem", { name: "1.1 Pumps" }).click();
  await expect(reader.getByText("Loading the picture…")).toBeVisible();

  for (const tab of [page, reader]) {
    await expect(tab).toHaveTitle(/Pumps/);
    await waitUntilSaved(tab);
    expect((await tab.pdf()).toString("latin1")).toMatch(/\/Subtype \/Image\s+\/Width 321\b/);
  }
});

test("two replacements are a conflict of pictures, and a release keeps the original", async ({
  startPeers,
  openEditor,
}) => {
  const [office, laptop] = await startPeers(MANUAL);
  const parent = await office.findNodeId("Pumps");
  const attributes = { blob: await storeDiagram(office, 400) };
  const { created } = await office.submitEdit("Ada", {
    op: "insert",
    parent,
    node: { type: "image", attributes },
  });
  await issueRelease(office, "Revision A", "Ada");
  await editConcurrently(laptop, office, async () => {
    for (const [peer, width] of [
      [office, 200],
      [laptop, 300],
    ] as const) {
      const value = await storeDiagram(peer, width);
      await peer.submitEdit(peer === office ? "Ada" : "Ben", {
        op: "setAttribute",
        node: created[0]!,
        name: "blob",
        value,
      });
    }
  });
  await expect.poll(async () => (await office.api.getStatus()).unsentEditCount).toBe(0);
  await office.kill();

  const page = await openEditor(laptop, "Ben", parent);
  await page.getByRole("button", { name: "Replaced twice" }).click();
  await expectPictures(page, [300, 200], "aside");
  const releases = await openPanel(page, "Releases");
  await releases.getByRole("button", { name: "Who has it?" }).click();
  const holders = page.getByRole("dialog").getByRole("region", { name: "Has it" });
  await expect(holders.getByRole("listitem")).toHaveText([/peer-0.*Last seen/, /this computer/]);
  await pressKeys(page, "Escape");
  await releases.getByRole("button", { name: "Read", exact: true }).first().click();
  await expectPictures(page, [400], "#viewer-sheet");
});

test("a delayed replacement of a picture conflicts with a colleague's", async ({
  editor: { peer, page },
}) => {
  await addFiles(page, createSvgFile(400));
  await expectPictures(page, [400]);
  await waitUntilSaved(page);
  const node = (await peer.exportNodes()).find(({ type }) => type === "image")!.id;
  const value = await storeDiagram(peer, 200);
  await page.route(
    "**/api/v1/edits",
    async (route) => {
      await peer.submitEdit("Bo", { op: "setAttribute", node, name: "blob", value });
      await route.fallback();
    },
    { times: 1 },
  );
  await page.getByRole("img", { name: "Picture" }).click();
  await chooseFiles(
    page,
    () => page.getByRole("button", { name: "Replace the picture" }).click(),
    createSvgFile(300),
  );
  await expectPictures(page, [300]);
  await waitUntilSaved(page);
  const { conflicts } = (await peer.exportNodes()).find(({ id }) => id === node)!;
  expect(conflicts ?? []).toHaveLength(1);
});
