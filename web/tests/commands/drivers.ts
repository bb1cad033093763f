/** Two ways to run the page's commands against a real peer: directly, and in the browser. */
import type { Page } from "@playwright/test";
import type { NodeId } from "../../src/api/types";
import { createContent } from "../../src/page/clipboard/content";
import { cutSelection } from "../../src/page/clipboard/copy";
import { pasteContent } from "../../src/page/clipboard/paste";
import { Draft, type Command } from "../../src/page/commands/draft";
import { KEY_COMMANDS } from "../../src/page/commands/key-commands";
import { runTableAction, type TableAction } from "../../src/page/commands/table-commands";
import { insertText } from "../../src/page/commands/text-commands";
import type { Field, Position } from "../../src/page/model/anchors";
import { isSelectionAltered } from "../../src/page/model/selection";
import { findDeletionVersion } from "../../src/page/sync/base-version";
import { DurableQueue } from "../../src/page/sync/durable-queue";
import { applyAliases, type Intent } from "../../src/page/sync/intents";
import { PageSession } from "../../src/page/sync/session";
import { UndoHistory } from "../../src/page/sync/undo-history";
import { FieldIndex } from "../../src/page/view/field-index";
import { PageRenderer } from "../../src/page/view/render";
import { RenderCache } from "../../src/page/view/render-cache";
import { readFields } from "../page/page-content";
import { advanceClock, PAUSE_MILLIS, selectRange, sendClipboardEvent } from "../page/support";
import { expect, waitUntilSaved } from "../support/fixtures";
import type { TestPeer } from "../support/peer";

/** Each command resolves once it is saved. */
export interface Driver {
  /** Increases whenever an input makes a step of the undo history. */
  editCount: number;
  /** Resolves once the page shows exactly the fields of `nodes`. */
  showSection(section: NodeId, nodes: NodeId[]): Promise<void>;
  selectRange(from: Position, to: Position): Promise<void>;
  pressKey(key: keyof typeof KEY_COMMANDS): Promise<void>;
  typeText(text: string): Promise<void>;
  cutSelection(): Promise<void>;
  /** Without `text`, pastes the latest cut. */
  pasteText(text?: string): Promise<void>;
  runTableAction(action: TableAction): Promise<void>;
  revertStep(direction: "undo" | "redo"): Promise<void>;
  /** Pauses, so that the peer exchanges all edits. */
  endBurst?(): Promise<void>;
}

export class CommandDriver implements Driver {
  editCount = 0;
  private readonly session: PageSession;
  private readonly history: UndoHistory;
  private range!: [Position, Position];
  private chosenFields: Field[] = [];
  private cut: ReturnType<typeof cutSelection>;
  private intentsSinceCut: Intent[] = [];

  constructor(peer: TestPeer) {
    const queue = new DurableQueue({ getItem: () => null, setItem() {}, removeItem() {} }, "");
    this.session = new PageSession(peer.api, queue, {
      listSelectedNodes: () => [],
      onRead: (aliases, saved) => {
        applyAliases([this.cut, this.range], aliases);
        this.intentsSinceCut.push(...saved);
      },
      onQueueChange() {},
      onRefusal() {},
    });
    this.history = new UndoHistory(this.session);
  }

  showSection(section: NodeId): Promise<void> {
    return this.session.openNode(section);
  }

  selectRange(from: Position, to: Position): Promise<void> {
    this.range = [from, to];
    return this.runCommand((draft) => void (this.chosenFields = draft.getExtent().ranges));
  }

  pressKey(key: keyof typeof KEY_COMMANDS): Promise<void> {
    return this.runCommand(KEY_COMMANDS[key]);
  }

  typeText(text: string): Promise<void> {
    return this.runCommand((draft) => insertText(draft, text));
  }

  cutSelection(): Promise<void> {
    this.intentsSinceCut = [];
    return this.runCommand((draft) => void (this.cut = cutSelection(draft)));
  }

  pasteText(text?: string): Promise<void> {
    const { nodes = [], deleted } = (text === undefined && this.cut) || {};
    if (deleted?.length) {
      this.session.baseVersions.addVersion(findDeletionVersion(deleted, this.intentsSinceCut));
    }
    return this.runCommand((draft) =>
      pasteContent(draft, createContent(nodes, text ?? ""), deleted),
    );
  }

  runTableAction(action: TableAction): Promise<void> {
    return this.runCommand((draft) => runTableAction(draft, action));
  }

  revertStep(direction: "undo" | "redo"): Promise<void> {
    this.history.revertStep(direction, null);
    return this.session.commitIntents();
  }

  runCommand(command: Command): Promise<void> {
    const { nodes, section } = this.session.model;
    if (this.range.some(({ node }) => !nodes.has(node))) {
      const title = { node: section, field: "label", offset: 0 } as const;
      this.range = [title, title]; // The view would move a caret whose node is gone.
    }
    const renderer = new PageRenderer(this.session.model, this.range[1], new RenderCache());
    const { fields } = new FieldIndex(renderer.renderDocument());
    const draft = new Draft(this.session, fields, ...this.range, () =>
      this.history.beginStep(null),
    );
    draft.isSelectionAltered = isSelectionAltered(this.chosenFields, draft.getExtent());
    command(draft);
    if (draft.caret) [this.range, this.chosenFields] = [[draft.caret, draft.caret], []];
    if (draft.hasChanges) this.editCount++;
    return this.session.commitIntents();
  }
}

export class BrowserDriver implements Driver {
  editCount = 0;
  private clipboard: Record<string, string> = {};

  constructor(private readonly page: Page) {
    page.on("response", (response) => {
      this.editCount += Number(response.ok() && response.url().endsWith("/edits"));
    });
  }

  endBurst(): Promise<void> {
    return advanceClock(this.page, PAUSE_MILLIS);
  }

  async showSection(section: NodeId, nodes: NodeId[]): Promise<void> {
    await this.page.evaluate((node) => (location.hash = `#node=${node}`), section);
    await expect
      .poll(async () => (await readFields(this.page)).map(({ node }) => node), { intervals: [20] })
      .toEqual(nodes);
  }

  selectRange(from: Position, to: Position): Promise<void> {
    return selectRange(this.page, from, to);
  }

  async pressKey(key: string): Promise<void> {
    await this.page.keyboard.press(key.replace("-", "+"));
    await waitUntilSaved(this.page);
  }

  typeText(text: string): Promise<void> {
    return this.pressKey(text);
  }

  async cutSelection(): Promise<void> {
    this.clipboard = await sendClipboardEvent(this.page, "cut", {});
    await waitUntilSaved(this.page);
  }

  async pasteText(text?: string): Promise<void> {
    await sendClipboardEvent(
      this.page,
      "paste",
      text === undefined ? this.clipboard : { "text/plain": text },
    );
    await waitUntilSaved(this.page);
  }

  async runTableAction(action: TableAction): Promise<void> {
    await this.page
      .getByRole("button", { name: action.replace(/[A-Z]/g, " $&") })
      .dispatchEvent("click");
    await waitUntilSaved(this.page);
  }

  revertStep(direction: "undo" | "redo"): Promise<void> {
    return this.pressKey(direction === "undo" ? "Control-z" : "Control-y");
  }
}
