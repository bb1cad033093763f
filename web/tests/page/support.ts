import type { Page } from "@playwright/test";
import type { NewNode, NodeId } from "../../src/api/types";
import type { Position } from "../../src/page/model/anchors";
import { expect, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";

export const createParagraph = (text: string): NewNode => ({ type: "para", text });

export function createTable(...rows: string[][]): NewNode {
  const createRow = (texts: string[]) => {
    return { type: "row", children: texts.map((text) => ({ type: "entry", text })) };
  };
  return { type: "table", children: rows.map(createRow) };
}

/** A manual whose section "Pumps" holds `content`, beside a section "Valves". */
export function createManual(...content: NewNode[]): NewNode {
  const children = [
    { type: "section", label: "Pumps", children: content },
    { type: "section", label: "Valves", children: [createParagraph("Close the valve.")] },
  ];
  return {
    type: "book",
    label: "Manual",
    children: [{ type: "chapter", label: "Hull", children }],
  };
}

export const getText = (page: Page, node: NodeId) => page.locator(`[data-text="${node}"]`);

/** Firefox moves the caret and the focus only in its active window. */
export async function activateWindow(page: Page): Promise<void> {
  if (page.context().browser()?.browserType().name() === "firefox") await page.bringToFront();
}

/** Clicks into the text of `node` and moves the caret to `offset`, or else to the end. */
export async function placeCaret(page: Page, node: NodeId, offset?: number): Promise<void> {
  await activateWindow(page);
  await getText(page, node).click();
  await page.keyboard.press(offset === undefined ? "End" : "Home");
  await pressKey(page, "ArrowRight", offset ?? 0);
}

/** Sets the browser's selection, as a drag from `from` to `to` does. */
export async function selectRange(page: Page, from: Position, to: Position): Promise<void> {
  for (const { node, field } of [from, to]) {
    await page
      .locator(`.ProseMirror [data-${field}="${node}"]`)
      .first()
      .waitFor({ state: "attached" });
  }
  await page.locator(".ProseMirror").evaluate(
    (editor, ends) => {
      const [anchor, head] = ends.map(({ node, field, offset }): [Node, number] => {
        const element = editor.querySelector(`[data-${field}="${node}"]`)!;
        const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT, (text) =>
          text.parentElement!.closest(".ProseMirror-widget")
            ? NodeFilter.FILTER_SKIP
            : NodeFilter.FILTER_ACCEPT,
        );
        for (let text; (text = walker.nextNode() as Text | null); offset -= text.length) {
          if (offset <= text.length) return [text, offset];
        }
        return [element, 0];
      });
      editor.focus();
      getSelection()!.setBaseAndExtent(...anchor!, ...head!);
      document.dispatchEvent(new Event("selectionchange"));
    },
    [from, to],
  );
}

export async function pressKey(page: Page, key: string, count: number): Promise<void> {
  for (let index = 0; index < count; index++) await page.keyboard.press(key);
}

export function readTexts(page: Page): Promise<string[]> {
  return page.locator(".ProseMirror [data-text]").evaluateAll((elements) =>
    elements.map((element) => {
      const copy = element.cloneNode(true) as Element;
      copy.querySelectorAll(".ProseMirror-widget").forEach((widget) => widget.remove());
      return copy.textContent;
    }),
  );
}

export async function expectTexts(page: Page, expected: string[]): Promise<void> {
  await expect.poll(() => readTexts(page)).toEqual(expected);
  await waitUntilSaved(page);
  await expect.poll(() => readTexts(page)).toEqual(expected);
}

export async function expectGrid(page: Page, expected: string[][]): Promise<void> {
  const readGrid = () =>
    page.locator(".ProseMirror tr[data-node]").evaluateAll((rows) => {
      return rows.map((row) => Array.from(row.children, (cell) => cell.textContent));
    });
  await waitUntilSaved(page);
  await expect.poll(readGrid).toEqual(expected);
}

/** Returns the descendants of `root` in the export, as "type:label text" indented by depth. */
export async function describeExport(peer: TestPeer, root: NodeId): Promise<string[]> {
  const depths = new Map([[root, -1]]);
  return (await peer.exportNodes()).flatMap(({ id, parent, type, label, text }) => {
    const depth = depths.get(parent ?? "");
    if (depth === undefined) return [];
    depths.set(id, depth + 1);
    return `${" ".repeat(depth + 1)}${type}:${label}${text}`;
  });
}

export async function pasteData(page: Page, type: string, content: string): Promise<void> {
  await page.evaluate(
    ([type, content]) =>
      navigator.clipboard.write([new ClipboardItem({ [type]: new Blob([content], { type }) })]),
    [type, content] as const,
  );
  await page.keyboard.press("Control+v");
}

/** Bypasses the system's clipboard, which all tabs share. Returns the event's data afterwards. */
export function sendClipboardEvent(page: Page, type: string, data: Record<string, string>) {
  return page.locator(".ProseMirror").evaluate(
    (editor, { type, data }) => {
      const clipboardData = new DataTransfer();
      for (const [name, value] of Object.entries(data)) clipboardData.setData(name, value);
      const event = new ClipboardEvent(type, { bubbles: true, cancelable: true });
      // Firefox ignores the constructor's `clipboardData`.
      editor.dispatchEvent(Object.defineProperty(event, "clipboardData", { value: clipboardData }));
      return Object.fromEntries(
        clipboardData.types.map((name) => [name, clipboardData.getData(name)]),
      );
    },
    { type, data },
  );
}

export const clickAction = (page: Page, name: string) =>
  page.getByRole("toolbar", { name: "Editing" }).getByRole("button", { name, exact: true }).click();

/** A pause of this time finishes a word, and ends a burst of typing. */
export const PAUSE_MILLIS = 6000;

/** Fixes the clock of `page` at `millis` after its present time. */
export async function advanceClock(page: Page, millis: number): Promise<void> {
  await page.clock.setFixedTime((await page.evaluate(() => Date.now())) + millis);
}
