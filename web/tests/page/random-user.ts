/** A seeded user who types, formats, restructures and undoes, and a manual for it to edit. */
import type { Page } from "@playwright/test";
import type { NewNode } from "../../src/api/types";
import { Random } from "../support/random";
import { createManual, createParagraph, createTable, sendClipboardEvent } from "./support";

const createItems = (type: string, ...texts: string[]) => texts.map((text) => ({ type, text }));

const SPANNED_ROWS: NewNode[] = [
  [{ type: "entry", text: "pump", attributes: { morerows: "1" } }, ...createItems("entry", "oil")],
  createItems("entry", "fuel"),
].map((children) => ({ type: "row", children }));

export const MIXED_MANUAL = createManual(
  {
    type: "para",
    text: "one two three",
    marks: [
      { from: 0, to: 7, type: "emphasis", attributes: { role: "bold" } },
      { from: 4, to: 13, type: "partnumber", attributes: {} },
    ],
  },
  createParagraph("four five"),
  { type: "procedure", children: createItems("step", "stop", "vent", "tag") },
  { type: "warning", children: [createParagraph("hot oil")] },
  createTable(["bolt", "size", "torque"], ["A", "", "25"], ["B", "M8", ""]),
  { type: "itemizedlist", children: createItems("listitem", "key", "rag") },
  { type: "table", children: SPANNED_ROWS },
  { type: "section", label: "Seals", children: [createParagraph("six"), createParagraph("seven")] },
);

const CARET_KEYS =
  "ArrowLeft ArrowRight ArrowUp ArrowDown Home End Shift+ArrowLeft Shift+ArrowRight Shift+Home Shift+ArrowDown";
const EDITING_KEYS =
  "Enter Enter Backspace Backspace Delete Control+b Control+i Alt+ArrowUp Alt+ArrowDown Control+Enter Tab Shift+Tab";
const BLOCK_BUTTONS = ["Heading", "Steps", "List", "Warning", "Table"];
const TABLE_BUTTONS = [
  ...["Insert row above", "Insert row below", "Delete row", "Insert column right"],
  ...["Move column left", "Delete column", "Merge right", "Merge down", "Split cell"],
];

export interface Abilities {
  canUndo: boolean;
  /** Only the peer can plan them, so the page cannot show their result in advance. */
  canRunTableCommands: boolean;
}

/** Each character that it types is a CJK ideograph that nobody else types. */
export class RandomUser extends Random {
  readonly typedCharacters: string[] = [];
  readonly refusedCharacters: string[] = [];
  /** For the report of a failure. */
  readonly actions: string[] = [];

  constructor(
    readonly page: Page,
    seed: number,
    private readonly userIndex: number,
    private readonly abilities: Abilities,
  ) {
    super(seed, userIndex);
  }

  async runAction(): Promise<void> {
    const { canUndo, canRunTableCommands } = this.abilities;
    const choice = this.drawIndex(100);
    // Tab leaves the text where it has no other meaning.
    await this.page.locator(".ProseMirror").focus();
    if (choice < 12) await this.selectField();
    else if (choice < 30) await this.pressKey(this.drawItem(CARET_KEYS.split(" ")));
    else if (choice < 56) await this.pressKey(this.drawItem(EDITING_KEYS.split(" ")));
    else if (choice < 59) await this.clickButton(this.drawItem(BLOCK_BUTTONS));
    else if (choice < 61) await this.pasteBlocks();
    else if (choice < 70 && canRunTableCommands)
      await this.clickButton(this.drawItem(TABLE_BUTTONS));
    else if (choice < 76 && canUndo)
      await this.pressKey(this.drawItem(["Control+z", "Control+z", "Control+y"]));
    else await this.typeText();
  }

  /** Sets the browser's selection, as a click does; a real one could miss a moving target. */
  async selectField(): Promise<void> {
    const [fieldNumber, atStart] = [this.drawIndex(1000), this.drawIndex(2) === 0];
    this.actions.push(`select(${fieldNumber},${atStart})`);
    await this.page.locator(".ProseMirror").evaluate(
      (editor, { fieldNumber, atStart }) => {
        const fields = editor.querySelectorAll("[data-text], [data-label]");
        const field = fields[fieldNumber % fields.length]!;
        editor.focus();
        getSelection()!.collapse(field, atStart ? 0 : field.childNodes.length);
        document.dispatchEvent(new Event("selectionchange"));
      },
      { fieldNumber, atStart },
    );
  }

  private createCharacter(): string {
    const character = String.fromCodePoint(
      0x4e00 + 3000 * this.userIndex + this.typedCharacters.length,
    );
    this.typedCharacters.push(character);
    return character;
  }

  private async typeText(): Promise<void> {
    const text = this.createCharacter() + this.drawItem(["", "", " ", "a", "😎"]);
    this.actions.push(`type(${text})`);
    await this.page.keyboard.type(text);
  }

  private async pasteBlocks(): Promise<void> {
    const [first, second] = [this.createCharacter(), this.createCharacter()];
    const html = this.drawItem([
      `<p>${first}</p><p><b>${second}</b></p>`,
      `<ul><li>${first}<li>${second}</ul>`,
      `<table><tr><td>${first}<tr><td>${second}</table>`,
    ]);
    this.actions.push(`paste(${html})`);
    await sendClipboardEvent(this.page, "paste", { "text/html": html });
    // The paste can wait for the start of a burst, but also for a stopped peer.
    await this.page
      .locator(".ProseMirror:not([aria-busy=true]), [data-testid=save-state][data-state=stalled]")
      .first()
      .waitFor({ state: "attached" });
    const refusalCount = await this.page
      .locator(".notice", { hasText: /Nothing was|selection was left/ })
      .getByRole("button")
      .evaluateAll((buttons: HTMLElement[]) => buttons.map((button) => button.click()).length);
    // A refused paste leaves its characters on the clipboard, and tells the user.
    if (refusalCount > 0) this.refusedCharacters.push(first, second);
  }

  private async pressKey(key: string): Promise<void> {
    this.actions.push(key);
    await this.page.keyboard.press(key);
  }

  /** A table's buttons exist only while the caret is in it. */
  private async clickButton(name: string): Promise<void> {
    this.actions.push(name);
    await this.page
      .getByRole("button", { name, exact: true })
      .evaluateAll((buttons: HTMLElement[]) => buttons[0]?.click());
  }
}
