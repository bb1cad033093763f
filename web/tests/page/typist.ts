/** A seeded user who types unique words with Home, End, Enter, Backspace and Ctrl+Z, and ignores the page. */
import type { Page } from "@playwright/test";
import { Random } from "../support/random";
import { readTexts, selectRange } from "./support";

/** An input that presses no key. */
const IDLE = "Idle";
/** An input that sets the caret in the colleague's paragraph. */
const FOLLOW = "Follow";
/** Backspace at the start of a paragraph. It is skipped in the first one, which follows the title. */
const JOIN = "Join";
/** Ctrl+Z after a `JOIN`. It is skipped if that was. */
const UNDO_JOIN = "UndoJoin";
/** A click behind the user's latest word. The `CORRECTION` keys are skipped if the page lacks it. */
const SELECT_WORD = "SelectWord";
const CORRECTION = "Correction:";
const UNDO = "Control+z";

/** Longer than the timeout of an undo step, at 200 ms for each input. */
const STEP_PAUSE_INPUT_COUNT = 5;
/** Longer than the timeout of a typing run, at 200 ms for each input. */
const LONG_PAUSE_INPUT_COUNT = 17;

/** Pauses inside a word, up to 5 s from one key to the next. */
const WORD_PAUSE_INPUT_COUNTS = [6, 17, 24];

/** Each workload has the actions of the previous one. The last adds pauses inside words. */
export type Workload = "typing" | "undo" | "corrections";

export class Typist {
  /** The words that `inputs` type. None is a part of another, also of the colleague's. */
  readonly words: string[] = [];
  /** The words whose typing `inputs` undo or have corrected. */
  readonly undoneWords: string[] = [];
  readonly inputs: string[] = [];
  private readonly random: Random;
  private hasJoined = false;
  private readonly corrections: { word: string; corrected: string }[] = [];
  private correction: (typeof this.corrections)[number] | undefined;
  private isCorrecting = false;

  constructor(
    readonly page: Page,
    seed: number,
    private readonly index: number,
    minInputCount: number,
    private readonly workload: Workload,
  ) {
    this.random = new Random(seed, index);
    const undoActions = [
      () => this.retypeLastWord(),
      () => this.undoPrependedWord(),
      () => this.undoParagraph(),
      () => this.undoSplit(),
      () => this.undoJoin(),
    ];
    const correctionActions = [
      () => this.correctWord(),
      () => this.correctWord(),
      () => this.joinAndSplit("Enter"),
      () => this.joinAndSplit("Shift+Enter"),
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
        ...(workload === "typing" ? [] : undoActions),
        ...(workload === "corrections" ? correctionActions : []),
      ])();
      this.addPause(this.random.drawItem([0, 0, 1, 2, 3, LONG_PAUSE_INPUT_COUNT]));
    }
  }

  /** `colleagueNode` is the paragraph that holds the colleague's caret. */
  async sendInput(input = IDLE, colleagueNode?: string): Promise<void> {
    const { page } = this;
    if (input === FOLLOW) {
      if (!(await this.listParagraphIds()).includes(colleagueNode)) return;
      await this.clickText(colleagueNode!, 0);
    } else if (input === SELECT_WORD) {
      await this.selectWord();
    } else if (input.startsWith(CORRECTION)) {
      await this.pressCorrectionKey(input.slice(CORRECTION.length));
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

  /** Returns whether the user chooses `input` by looking at the page. */
  needsPage(input = IDLE): boolean {
    const startsCorrection = input.startsWith(CORRECTION) && !this.isCorrecting;
    return startsCorrection || [FOLLOW, JOIN, SELECT_WORD].includes(input);
  }

  findCaretNode(): Promise<string | undefined> {
    return this.page.evaluate(() => {
      const elements = [...document.querySelectorAll<HTMLElement>(".ProseMirror [data-text]")];
      return elements.find((element) => element.contains(getSelection()!.focusNode))?.dataset.text;
    });
  }

  private async clickText(node: string, offset: number): Promise<void> {
    const position = { node, field: "text", offset } as const;
    await selectRange(this.page, position, position);
  }

  private async selectWord(): Promise<void> {
    this.correction = this.corrections.shift()!;
    this.isCorrecting = false;
    const { word } = this.correction;
    const [ids, texts] = [await this.listParagraphIds(), await readTexts(this.page)];
    const index = texts.findIndex((text) => text.split(/\s/).includes(word));
    if (index >= 0) await this.clickText(ids[index]!, texts[index]!.indexOf(word) + word.length);
  }

  /** The user starts to correct a word only if they see their caret behind it. */
  private async pressCorrectionKey(key: string): Promise<void> {
    if (this.correction && !this.isCorrecting) {
      const { word, corrected } = this.correction;
      this.correction = undefined;
      this.isCorrecting = (await readWordBeforeCaret(this.page)) === word;
      if (this.isCorrecting) {
        this.words[this.words.indexOf(word)] = corrected;
        this.undoneWords.push(word);
      }
    }
    if (this.isCorrecting) await this.page.keyboard.press(key);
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

  private joinAndSplit(key: string): void {
    this.moveCaret("Home");
    this.inputs.push(JOIN);
    this.addPause(this.random.drawIndex(3));
    this.inputs.push(key);
  }

  /** Replaces the last two characters of an earlier word. */
  private correctWord(): void {
    const word = this.words.findLast((each) => this.corrections.every(({ word }) => word !== each));
    if (word === undefined) return;
    const suffix = `Z${this.corrections.length}${word.at(-1)}`;
    this.corrections.push({ word, corrected: word.slice(0, -2) + suffix });
    this.inputs.push(SELECT_WORD);
    for (const key of ["Backspace", "Backspace", ...suffix]) {
      this.inputs.push(CORRECTION + key);
      if (key === "Backspace") this.addWordPause();
    }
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
      // A pause would divide the undo step of a word.
      if (words === this.words && key !== word.at(-1)) this.addWordPause();
    }
  }

  private addWordPause(): void {
    if (this.workload === "corrections" && this.random.drawIndex(12) === 0) {
      this.addPause(this.random.drawItem(WORD_PAUSE_INPUT_COUNTS));
    }
  }

  private addPause(inputCount: number): void {
    this.inputs.push(...Array<string>(inputCount).fill(IDLE));
  }
}

function readWordBeforeCaret(page: Page): Promise<string | undefined> {
  return page.evaluate(() => {
    const { focusNode, focusOffset } = getSelection()!;
    const elements = [...document.querySelectorAll(".ProseMirror [data-text]")];
    const paragraph = elements.find((element) => element.contains(focusNode));
    if (!paragraph) return undefined;
    const range = new Range();
    range.setStart(paragraph, 0);
    range.setEnd(focusNode!, focusOffset);
    const content = range.cloneContents();
    content.querySelectorAll(".ProseMirror-widget").forEach((widget) => widget.remove());
    return content.textContent.split(/\s/).at(-1);
  });
}
