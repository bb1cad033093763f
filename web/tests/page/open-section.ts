/** A fixture for tests of one user on one section, in which nodes are named by their text. */
import type { Page } from "@playwright/test";
import type { NewNode, NodeId } from "../../src/api/types";
import { test as base, expect, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { createManual, describeExport, selectRange } from "./support";

/** A node's label or text with "|" at a position in it. */
type MarkedText = string;

export class OpenSection {
  constructor(
    readonly page: Page,
    readonly peer: TestPeer,
    readonly id: NodeId,
  ) {}

  async selectText(from: MarkedText, to = from): Promise<void> {
    await waitUntilSaved(this.page);
    const nodes = await this.peer.exportNodes();
    const findPosition = (marked: MarkedText) => {
      const content = marked.replace("|", "");
      const { id, label } = nodes.find((node) => node.label + node.text === content)!;
      return { node: id, field: label ? "label" : "text", offset: marked.indexOf("|") } as const;
    };
    await selectRange(this.page, findPosition(from), findPosition(to));
  }

  async dragMouse(fromText: string, toText: string): Promise<void> {
    const getLine = (text: string) =>
      this.page.locator(".ProseMirror").getByText(text, { exact: true });
    await getLine(fromText).hover();
    await this.page.mouse.down();
    await getLine(toText).hover();
    await this.page.mouse.up();
  }

  async expectExport(...expected: string[]): Promise<void> {
    await waitUntilSaved(this.page);
    expect(await describeExport(this.peer, this.id)).toEqual(expected);
  }

  async undoStep(): Promise<void> {
    await this.page.keyboard.press("Control+z");
    await waitUntilSaved(this.page);
  }
}

export const test = base.extend<{ openSection: (...content: NewNode[]) => Promise<OpenSection> }>({
  openSection: ({ startPeers, openEditor }, use) =>
    use(async (...content) => {
      const [peer] = await startPeers(createManual(...content), 1);
      const id = await peer.findNodeId("Pumps");
      const page = await openEditor(peer, "Ann", id);
      await expect(page.locator(".ProseMirror h1")).toHaveText("Pumps");
      return new OpenSection(page, peer, id);
    }),
});

export const createLine = (type: string, text: string, ...children: NewNode[]): NewNode => ({
  type,
  text,
  children,
});

export const TORQUE_TABLE: NewNode = {
  type: "table",
  children: [
    ...["size", "dry", "oiled", "load"].map((colname) => ({
      type: "colspec",
      attributes: { colname },
    })),
    ...[
      [
        "Bolt",
        { ...createLine("entry", "Torque"), attributes: { namest: "dry", nameend: "oiled" } },
        "Preload",
      ],
      ["M8", "25", "20", "16"],
      ["M10", "50", "40", "26"],
    ].map((cells) =>
      createLine(
        "row",
        "",
        ...cells.map((cell) => (typeof cell === "string" ? createLine("entry", cell) : cell)),
      ),
    ),
  ],
};

/** Splits rows such as "M8,25". */
export const parseRows = (...rows: string[]) => rows.map((row) => row.split(","));
