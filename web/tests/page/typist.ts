/** A seeded user who types unique words with Home, End, Enter, Backspace and Ctrl+Z, and ignores the page. */
import type { Page } from "@playwright/test";
import { Random } from "../support/random";
import { selectRange } from "./support";

/** An input that presses no key. */
const IDLE = "Idle";
/** An input that sets the caret in the colleague's paragraph. */
const FOLLOW = "Follow";
/** Backspace at the start of a paragraph. It is skipped in the first one, which follows the title. */
const JOIN = "Join";
/** Ctrl+Z after a `JOIN`. It is skipped if that was. */
const UNDO_JOIN = "UndoJoin";
const UNDO = "Control+z";

/** Longer than the timeout of an undo step, at 200 ms for each input. */
const STEP_PAUSE_INPUT_COUNT = 5;
/** Longer than the timeout of a typing run, at 200 ms for each input. */
const LONG_PAUSE_INPUT_COUNT = 17;

export class Typist {
  /** The words that `inputs` type. None is a part of another, also of the colleague's. */
  readonly words: string[] = [];
  /** The words whose typing `inputs` undo. */
  readonly undoneWords: string[] = [];
  readonly inputs: string[] = [];
  private readonly random: Random;
  private hasJoined = false;

  constructor(
    readonly page: Page,
    seed: number,
    private readonly index: number,
    minInputCount: number,
    usesUndo: boolean,
  ) {
    this.random = new Random(seed, index);
    const undoActions = [
      () => this.retypeLastWord(),
      () => this.undoPrependedWord(),
      () => this.undoParagraph(),
      () => this.undoSplit(),
      () => this.undoJoin(),
    ];
    this.addParagraph();
    while (this.inputs.length < minInputCount) {
      if (this.random.drawIndex(3) > 0) this.inputs.push(FOLLOW);
      this.random.drawItem([
        () => this.appendWords(),
        () => this.appendWords(),
        () => this.prependWord(),
        () => this.addParagraph(),
        () => this.splitParagraph(),
        () => this.joinParagraph(),
        ...(usesUndo ? undoActions : []),
      ])();
      this.addPause(this.random.drawItem([0, 0, 1, 2, 3, LONG_PAUSE_INPUT_COUNT]));
    }
  }

  /** `colleagueNode` is the paragraph that holds the colleague's caret. */
  async sendInput(input = IDLE, colleagueNode?: string): Promise<void> {
    const { page } = this;
    if (input === FOLLOW) {
      if (!(await this.listParagraphIds()).includes(colleagueNode)) return;
      const position = { node: colleagueNode!, field: "text", offset: 0 } as const;
      await selectRange(page, position, position);
    } else if (input === JOIN) {
      const [firstId] = await this.listParagraphIds();
      this.hasJoined = firstId !== (await this.findCaretNode());
      if (this.hasJoined) await page.keyboard.press("Backspace");
    } else if (input === UNDO_JOIN) {
      if (this.hasJoined) await page.keyboard.press(UNDO);
    } else if (input !== IDLE) {
      await page.keyboard.press(input);
    }
  }

  findCaretNode(): Promise<string | undefined> {
    return this.page.evaluate(() => {
      const elements = [...document.querySelectorAll<HTMLElement>(".ProseMirror [data-text]")];
      return elements.find((element) => element.contains(getSelection()!.focusNode))?.dataset.text;
    });
  }

  private listParagraphIds(): Promise<(string | undefined)[]> {
    return this.page
      .locator(".ProseMirror [data-text]")
      .evaluateAll((elements) => elements.map((element) => element.dataset.text));
  }

  private appendWords(): void {
    this.moveCaret("End");
    for (let count = this.random.drawItem([1, 2, 3]); count > 0; count--) {
      this.inputs.push(" ");
      this.addWord();
    }
  }

  private prependWord(): void {
    this.moveCaret("Home");
    this.addWord();
    this.inputs.push(" ");
  }

  private addParagraph(): void {
    this.moveCaret("End");
    this.inputs.push("Enter");
    this.addWord();
  }

  private splitParagraph(): void {
    this.prependWord();
    this.inputs.push("Enter");
    this.addWord();
    this.inputs.push(" ");
  }

  private joinParagraph(): void {
    this.moveCaret("Home");
    this.inputs.push(JOIN, " ");
  }

  private retypeLastWord(): void {
    this.moveCaret("End");
    this.inputs.push(" ");
    this.addPause(STEP_PAUSE_INPUT_COUNT);
    this.addWord(this.undoneWords);
    this.addUndo(UNDO);
    this.addWord();
  }

  private undoPrependedWord(): void {
    // A caret movement ends the previous undo step.
    this.inputs.push("End");
    this.moveCaret("Home");
    this.addWord(this.undoneWords);
    this.inputs.push(" ");
    this.addUndo(UNDO);
  }

  private undoParagraph(): void {
    this.moveCaret("End");
    this.inputs.push("Enter");
    this.addUndo(UNDO);
    this.inputs.push(" ");
    this.addWord();
  }

  private undoSplit(): void {
    this.prependWord();
    this.inputs.push("Enter");
    this.addUndo(UNDO);
    this.addWord();
    this.inputs.push(" ");
  }

  private undoJoin(): void {
    this.moveCaret("Home");
    this.inputs.push(JOIN);
    this.addUndo(UNDO_JOIN);
    this.inputs.push(" ");
  }

  private addUndo(input: typeof UNDO | typeof UNDO_JOIN): void {
    this.addPause(this.random.drawIndex(4));
    this.inputs.push(input);
  }

  private moveCaret(key: "Home" | "End"): void {
    this.inputs.push(key);
    this.addPause(this.random.drawIndex(3));
  }

  /** A third of the words have digits. One key in ten is a typing error that Backspace corrects. */
  private addWord(words = this.words): void {
    const number = this.words.length + this.undoneWords.length;
    const middle = this.random.drawIndex(3) === 0 ? 10 + number : (10 + number).toString(36);
    const word = this.index === 0 ? `A${middle}M` : `B${middle}N`;
    words.push(word);
    for (const key of word) {
      if (this.random.drawIndex(10) === 0) this.inputs.push("XY".charAt(this.index), "Backspace");
      this.inputs.push(key);
    }
  }

  private addPause(inputCount: number): void {
    this.inputs.push(...Array<string>(inputCount).fill(IDLE));
  }
}
