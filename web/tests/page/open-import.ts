/** A fixture for tests on a small imported manual. */
import { mkdir, writeFile } from "node:fs/promises";
import { expect, test as base, waitUntilSaved } from "../support/fixtures";
import { OpenSection } from "./open-section";
import { sendClipboardEvent } from "./support";

/** Imports the first of `files`, and opens the section with the text "Top". */
export const test = base.extend<{
  openImport: (files: Record<string, string>) => Promise<OpenSection>;
}>({
  openImport: ({ startPeers, openEditor }, use, info) =>
    use(async (files) => {
      await mkdir(info.outputDir, { recursive: true });
      for (const [name, xml] of Object.entries(files)) await writeFile(info.outputPath(name), xml);
      const [peer] = await startPeers(info.outputPath(Object.keys(files)[0]!), 1);
      const id = await peer.findNodeId("Top");
      const page = await openEditor(peer, "Ann", id);
      await expect(page.locator(".ProseMirror")).toContainText("Top");
      return new OpenSection(page, peer, id);
    }),
});

export const createDocBook = (body: string) => ({
  "manual.xml": `<book xmlns="http://docbook.org/ns/docbook"><title>Manual</title><chapter><title>Pumps</title><para>Top</para>${body}</chapter></book>`,
});

export const createDita = (body: string, title = "Pumps") => ({
  "manual.ditamap":
    '<map><title>Manual</title><keydef keys="name"><topicmeta><keywords><keyword>Aqua</keyword></keywords></topicmeta></keydef>' +
    '<topichead navtitle="Engine"><topicref href="a.dita"/></topichead></map>',
  "a.dita": `<topic id="a"><title>${title}</title><body><p>Top</p>${body}</body></topic>`,
});

export const formatTable = (columnCount: number, rows: string) =>
  `<table><tgroup cols="${columnCount}"><tbody>${rows}</tbody></tgroup></table>`;

export async function expectPrinted({ page, peer }: OpenSection, expected: string): Promise<void> {
  await waitUntilSaved(page);
  const text = (await peer.exportText("html"))
    .replace(/<sup\b[^>]*>/g, "^")
    .replace(/<\/?(span|a|sup)\b[^>]*>/g, "")
    .replace(/(<[^>]*>|\s)+/g, " ");
  expect(text.slice(text.indexOf(" Top"))).toContain(expected);
}

export async function copyText(section: OpenSection, from: string, to: string) {
  await section.selectText(from, to);
  return sendClipboardEvent(section.page, "copy", {});
}

export async function pasteAt(
  section: OpenSection,
  position: string,
  data: Record<string, string>,
) {
  await section.selectText(position);
  await sendClipboardEvent(section.page, "paste", data);
}

export const formatQuantity = (value: number, unit: string) =>
  `<quantity><quantityGroup quantityUnitOfMeasure="${unit}"><quantityValue>${value}</quantityValue></quantityGroup></quantity>`;

export const createModule = (...paragraphs: string[]) => ({
  "module.xml":
    "<dmodule><identAndStatusSection/><content><description><levelledPara><title>Cover</title><para>Top</para>" +
    paragraphs.map((content) => `<para>${content}</para>`).join("") +
    "</levelledPara></description></content></dmodule>",
});
