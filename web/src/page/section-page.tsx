/** The page as the shell sees it: wires the session, the editor and the toolbar together. */
import { render } from "preact";
import type { EditEvent, EditReply, NewNode, NodeId, TextMatch } from "../api/types";
import {
  SKIPPED_UNDO_NOTICE,
  type Collaborator,
  type Cursor,
  type Highlight,
  type Notice,
  type Page,
  type PageHost,
} from "../common/page-contract";
import { observeTyping, waitForTypingGap } from "../api/typing";
import { PageClipboard } from "./clipboard/page-clipboard";
import { appendParagraph } from "./commands/block-commands";
import { findCell } from "./commands/table-commands";
import { isSameField } from "./model/anchors";
import { getStoredId, listPath } from "./model/page-model";
import { describeType } from "./model/vocabulary";
import { PagePictures } from "./clipboard/page-pictures";
import { createTabQueue } from "./sync/tab-queues";
import { isLocalId, type Aliases, type Intent } from "./sync/intents";
import { SaveReporter } from "./sync/saving";
import { PageSession } from "./sync/session";
import { ShellEdits } from "./sync/shell-edits";
import { createKeyHandler, type ActionContext } from "./view/actions";
import { CaretOverlay } from "./view/caret-overlay";
import { Editor } from "./view/editor";
import { InheritedWarningList } from "./view/inherited-warnings";
import { describeToolbar, Toolbar, type Banner } from "./view/toolbar";
import {
  computeWindowSize,
  describeWindows,
  findElement,
  keepScrollPosition,
  planWindowMoves,
} from "./view/windows";

const WAIT_MESSAGES = {
  remoteEdit: "A colleague has changed this text. It appears when you pause.",
  otherTab: "Another tab is typing in this text. Your keys follow its word.",
};

const WAITING_COMMAND_NOTICE: Notice = {
  message: "Nothing was undone: your last command still waits for Keel. Undo it once it is done.",
  tone: "warning",
  key: "page",
};

const OUTDATED_UNDO_NOTICE: Notice = {
  message: "Nothing was undone or redone: you changed the text while that key waited for Keel.",
  tone: "warning",
  key: "page",
};

const TEXT_UNDO_NOTICE: Notice = {
  message: "That reversed your last change in the text. Ctrl+Y brings it back.",
  key: "command-undo",
};

export class SectionPage implements Page {
  private readonly header = createBlock("page-header");
  private readonly scroller = createBlock("page-scroller");
  private readonly waitNotice = createBlock("page-wait");
  private readonly session: PageSession;
  private readonly reporter: SaveReporter;
  private readonly shellEdits: ShellEdits;
  private readonly editor: Editor;
  private readonly caretOverlay: CaretOverlay;
  private readonly warningList: InheritedWarningList;
  private readonly clipboard: PageClipboard;
  private readonly pictures: PagePictures;
  /** Who deleted a node of the page, if this tab saw it happen. */
  private readonly deleters = new Map<NodeId, string>();
  /** The undo groups of the shell's commands, and of their undos. */
  private readonly commandGroups = new Set<string>();
  /** The section that the page is opening by itself, because the caret's text went there. */
  private followedSection: NodeId | null = null;
  private areControlsOutdated = false;
  private caretNode: NodeId | undefined;
  private shownWindows = "";
  private shownToolbar = "";
  private lastCell: { row: NodeId; columnIndex: number } | undefined;

  constructor(
    container: HTMLElement,
    private readonly host: PageHost,
  ) {
    const root = container.appendChild(createBlock("page"));
    const sheet = this.scroller.appendChild(createBlock("page-sheet"));
    this.waitNotice.role = "status";
    this.waitNotice.dataset.testid = "page-wait";
    root.append(this.header, this.scroller, this.waitNotice);
    const queue = createTabQueue(host.device);
    this.session = new PageSession(host.api, queue, {
      listSelectedNodes: () => {
        const { selection } = this.editor;
        return selection ? [selection.head.node, selection.anchor.node] : [];
      },
      onBeforeRead: () => this.editor.flushInput(),
      onRead: (aliases, saved, reply) => {
        this.shellEdits.addAliases(aliases);
        this.showRead(aliases, saved, reply);
        this.session.burst.finishStart(this.editor.listBurstNodes());
        this.showBurstState();
      },
      onBurstChange: () => this.showBurstState(),
      onStall: () => {
        this.editor.previewStalledUndos();
        this.editor.deferredInput.runReadyInput();
      },
      onQueueChange: () => {
        const { view, deferredInput } = this.editor;
        const isBusy = deferredInput.inputCount > 0;
        if ((view.dom.ariaBusy === "true") !== isBusy) view.dom.ariaBusy = String(isBusy);
        this.reporter.reportState();
      },
      onRefusal: (intents, error) => {
        const first = intents[0]!;
        if (first.kind === "undo" && error.code === "unknown_edit") {
          this.editor.history.dropLostSteps(first);
        }
        this.editor.history.dropEmptyStep(first.group);
        this.reporter.reportRefusal(intents, error);
      },
      getWindowSize: computeWindowSize,
      getAuthor: () => host.getAuthor(),
    });
    this.shellEdits = new ShellEdits(this.session, () => this.refreshView());
    this.reporter = new SaveReporter(
      host,
      this.session,
      () => this.editor.deferredInput.inputCount,
    );
    this.editor = this.createEditor(sheet);
    this.reporter.adoptClosedQueues();
    this.pictures = new PagePictures(sheet, this.editor, this.session, host);
    this.clipboard = new PageClipboard(
      sheet,
      this.editor,
      this.session,
      this.pictures,
      `keel.${host.device.manualId}.cut`,
    );
    this.editor.history.onWithdrawal = (intents) =>
      this.clipboard.handleWithdrawal(this.session.model, intents);
    this.editor.history.onRevert = (direction, actionGroup, group) =>
      this.clipboard.handleRevert(direction, actionGroup, group);
    this.editor.history.onRefusal = () => host.showNotice(WAITING_COMMAND_NOTICE);
    this.listenToInput(sheet);
    this.caretOverlay = new CaretOverlay(sheet, this.editor, this.session);
    this.warningList = new InheritedWarningList(sheet);
    observeTyping(sheet);
    addEventListener("pagehide", () => this.session.burst.endBurst());
    host.events.subscribe({
      onEdit: (event) => this.handleEdit(event),
      onReset: () => {
        this.session.handleReset();
        this.clipboard.handleReset();
      },
    });
  }

  async openSection(section: NodeId): Promise<void> {
    const { deferredInput } = this.editor;
    // Waiting input needs the caret, which the next section clears.
    if (deferredInput.inputCount > 0) await deferredInput.waitUntilEmpty();
    if (section === (this.followedSection ?? this.session.requestedSection)) {
      if (section === this.session.model.section) return;
      return this.session.waitForRead();
    }
    this.followedSection = null;
    this.editor.setCaret(null);
    this.session.burst.handleCaretMove([]);
    this.editor.openingCount++;
    await this.session.openNode(section);
    this.editor.openingCount--;
    if (!this.editor.selection) this.scroller.scrollTop = 0;
  }

  revealNode(node: NodeId, takeFocus: boolean, matches: TextMatch[] = []): void {
    const { model } = this.session;
    if (this.findField(node) || node === model.section)
      return this.showNode(node, takeFocus, matches);
    void this.session
      .openNode(node, model.section)
      .then(() => this.showNode(node, takeFocus, matches));
  }

  renameNode(node: NodeId, label: string, previous?: string): Promise<string | undefined> {
    return this.shellEdits.renameNode(node, label, previous);
  }

  insertNode(parent: NodeId, after: NodeId | undefined, node: NewNode, baseVersion: string) {
    return this.shellEdits.insertNode(parent, after, node, baseVersion);
  }

  addUndoStep(edit: Promise<string | undefined>): void {
    const group = this.editor.beginStep(null);
    this.commandGroups.add(group);
    this.showState();
    void this.session.savedEdits.addPendingEdit(group, edit).then(() => {
      this.editor.history.dropRefusedCommand(group);
      this.showState();
    });
  }

  addWaitingCommand(command: Promise<unknown>): void {
    this.editor.history.addWaitingCommand(command);
  }

  revertStep(direction: "undo" | "redo", changeCount?: number): void {
    const { editor, host } = this;
    const group = editor.history.getLastActionGroup(direction);
    if (group === undefined) {
      const message = `There is nothing to ${direction} since this tab was loaded. The History panel can restore earlier versions.`;
      return void host.showNotice({ message, key: "no-undo-step" });
    }
    const isTextStep = !this.commandGroups.has(group);
    if (changeCount !== undefined) {
      if (isTextStep && changeCount !== this.changeCount) {
        return void host.showNotice(OUTDATED_UNDO_NOTICE);
      }
      editor.history.clearWaitingCommands();
    }
    editor.revertStep(direction);
    const isReverted = editor.history.getLastActionGroup(direction) !== group;
    if (isTextStep && isReverted && direction === "undo") host.showNotice(TEXT_UNDO_NOTICE);
  }

  async getSavedCursor(): Promise<Cursor | null> {
    const cursor = this.getCursor();
    await this.waitUntilSaved();
    return cursor && isLocalId(cursor.node) ? this.getCursor() : cursor;
  }

  async waitUntilSaved(): Promise<void> {
    const { session } = this;
    const queued = new Set(session.queue.intents);
    while (session.queue.intents.some((intent) => queued.has(intent))) await session.waitForRead();
  }

  get changeCount(): number {
    return this.editor.changeCount;
  }

  get requestedSection(): NodeId {
    return this.session.requestedSection;
  }

  getUnsavedText(): string {
    return this.reporter.getUnsavedText();
  }

  hasMultipleBlocksSelected(): boolean {
    const range = this.editor.getRange();
    return !!range && range[0].node !== range[1].node;
  }

  focusEditor(): void {
    this.editor.view.focus();
    this.editor.flushInput();
  }

  setSectionNumber(number: string): void {
    const { model } = this.session;
    const shown = model.nodes.get(model.section)?.presentation?.number ?? "";
    if (shown !== number) void this.session.waitForRead();
  }

  setEditable(isEditable: boolean): void {
    const { view } = this.editor;
    if (view.editable === isEditable) return;
    view.setProps({ editable: () => isEditable });
    this.scroller.querySelector<HTMLButtonElement>(".page-add")!.disabled = !isEditable;
    this.showState();
  }

  setCollaborators(collaborators: readonly Collaborator[]): void {
    const { nodes } = this.session.model;
    const describe = (all: readonly Collaborator[]) =>
      JSON.stringify(all.filter(({ cursor }) => cursor && nodes.has(cursor.node)));
    const hasChanged = describe(collaborators) !== describe(this.editor.collaborators);
    this.editor.collaborators = collaborators;
    this.updateSharing();
    if (hasChanged) this.refreshView();
  }

  setHighlights(highlights: readonly Highlight[]): void {
    if (highlights.length + this.editor.highlights.length === 0) return;
    this.editor.highlights = highlights;
    this.refreshView();
  }

  private get context(): ActionContext {
    return { editor: this.editor, host: this.host, pictures: this.pictures, session: this.session };
  }

  private createEditor(sheet: HTMLElement): Editor {
    const { host, session } = this;
    const focusToolbar = () => this.header.querySelector("button")?.focus();
    return new Editor(
      sheet,
      session,
      {
        onUpdate: () => this.showState(),
        onRefusal: (message) => host.showNotice({ message, tone: "warning", key: "page" }),
        getAnnouncedVersion: () => host.getAnnouncedVersion(),
        confirmDeletion: (deletion) => host.confirmDeletion(deletion),
      },
      {
        attributes: { role: "textbox", "aria-multiline": "true", "aria-label": "Section text" },
        scrollMargin: 60,
        handleKeyDown: createKeyHandler(() => this.context, focusToolbar),
        handleDrop: () => true,
      },
    );
  }

  private listenToInput(sheet: HTMLElement): void {
    const { editor, session } = this;
    const addButton = sheet.appendChild(document.createElement("button"));
    Object.assign(addButton, {
      className: "button quiet page-add",
      textContent: "+ Add paragraph",
    });
    addButton.addEventListener("click", () => {
      editor.setCaret({ node: session.model.section, field: "label", offset: 0 });
      editor.runCommand(appendParagraph);
      editor.view.focus();
    });
    sheet.addEventListener("click", ({ target }) => {
      const data = (target as Element).closest<HTMLElement>("[data-action]")?.dataset;
      if (data?.action === "open") this.host.navigateTo(data.target!);
      if (data?.action === "review") this.host.showConflict(data.target!);
      if (data?.action === "restore") this.restoreNode(data.target!);
    });
    sheet.addEventListener("beforeinput", (event) => {
      if (!event.inputType.startsWith("history")) return;
      event.preventDefault();
      // The browser has one undo stack for the frame, so a field without entries passes its key on.
      if (!editor.view.hasFocus()) return;
      editor.revertStep(event.inputType === "historyUndo" ? "undo" : "redo");
    });
    this.scroller.addEventListener("scroll", () => this.moveWindows(), { passive: true });
  }

  private moveWindows(): void {
    for (const [node, from] of planWindowMoves(this.scroller, this.session.model)) {
      this.session.moveWindow(node, from);
    }
  }

  private handleEdit(event: EditEvent): void {
    const { nodes, ancestors } = this.session.model;
    for (const { op, node } of event.changes) {
      if (op === "delete" && (nodes.has(node) || ancestors.some(({ id }) => id === node))) {
        this.deleters.set(node, event.author);
        this.showState(); // A page with the deletion may have arrived before its event.
      }
    }
    this.session.handleEdit(event);
    this.clipboard.handleEdit(event);
  }

  private updateSharing(): void {
    const { model, burst } = this.session;
    burst.hasCollaborator = this.editor.collaborators.some(
      ({ cursor }) => cursor && model.nodes.has(cursor.node),
    );
  }

  private showBurstState(): void {
    this.editor.deferredInput.runReadyInput();
    const { waitReason } = this.session.burst;
    const message = waitReason ? WAIT_MESSAGES[waitReason] : "";
    if (this.waitNotice.textContent !== message) this.waitNotice.textContent = message;
  }

  private refreshView(): void {
    this.editor.flushInput();
    this.editor.render();
  }

  private showRead(aliases: Aliases, saved: Intent[], reply: EditReply | null): void {
    const { editor, session } = this;
    if (reply) {
      this.host.reportSavedEdit(reply.edit);
      editor.history.recordSavedIntents(saved);
      editor.applyAliases(aliases);
      this.clipboard.applyAliases(aliases);
      if (reply.skipped?.length && !editor.eraseLiveInsertion(saved[0]!)) {
        const { history, selection } = editor;
        editor.selection = history.restoreSkippedSelection(saved[0]!, reply.skipped, selection);
        this.host.showNotice(SKIPPED_UNDO_NOTICE);
      }
      if (saved[0]?.kind === "undo") this.reportCommandUndo(saved[0], !!reply.skipped?.length);
    }
    this.updateSharing();
    this.clipboard.handleRead(session.model, saved, reply);
    if (this.followedSection === session.model.section) this.followedSection = null;
    this.settleCaret(saved[0]?.kind === "undo");
    this.warningList.showWarnings(session.inheritedWarnings);
    const windows = describeWindows(session.model);
    if (windows === this.shownWindows) return editor.render();
    this.shownWindows = windows;
    keepScrollPosition(this.scroller, () => editor.render());
    requestAnimationFrame(() => this.moveWindows());
  }

  /** A user who presses Ctrl+Z in the text does not look at the outline or another section. */
  private reportCommandUndo(undo: Extract<Intent, { kind: "undo" }>, isSkipped: boolean): void {
    if (!this.commandGroups.has(undo.undoneGroup)) return;
    this.commandGroups.add(undo.group);
    if (isSkipped || !this.editor.view.hasFocus()) return;
    const message =
      "That reversed your last command in the outline, a panel or a dialog. The Edits panel shows what has changed.";
    this.host.showNotice({ message, key: "command-undo" });
  }

  /** Restates the selection in the new model, and follows the caret if its text has left the page. */
  private settleCaret(isAfterUndo: boolean): void {
    const { editor, session } = this;
    const { model } = session;
    // An undo that is still on its way may bring back the characters that the anchors name.
    if (session.isUndoPending) return;
    const node = model.nodes.get(editor.caret?.node ?? "");
    if (editor.selection && (!node || (isAfterUndo && node.state === "deleted"))) {
      return editor.setCaret(this.findFallbackCaret());
    }
    editor.renewSelection();
    const section = node?.isCollapsed ? node.id : node?.section;
    if (section && section !== model.section && section !== this.followedSection) {
      this.followedSection = section;
      void session.openNode(node!.id, section).then(() => editor.render(true));
      this.host.navigateTo(section);
    }
  }

  /** Returns the end of the same cell, or else of the nearest earlier field that still exists. */
  private findFallbackCaret() {
    const { index, selection, view } = this.editor;
    const { nodes } = this.session.model;
    const cells = nodes.get(this.lastCell?.row ?? "")?.cells;
    const entry = cells?.find((cell) => cell.columnIndex === this.lastCell!.columnIndex)
      ?.entries[0];
    // An undo can restore a caret in a paragraph that a colleague has deleted, which has no field.
    const fieldIndex = index.indexOf(selection!.head);
    const shownCaret = index.toPosition(view.state.selection.head);
    const end = fieldIndex < 0 && shownCaret ? index.indexOf(shownCaret) + 1 : fieldIndex;
    const earlier = index.fields.slice(0, Math.max(1, end));
    const field = [...earlier, { node: entry ?? "", field: "text" as const }].findLast(
      ({ node }) => nodes.has(node) && nodes.get(node)!.state !== "deleted",
    );
    return field ? { ...field, offset: nodes.get(field.node)![field.field].length } : null;
  }

  private findField(id: NodeId) {
    const { model } = this.session;
    return this.editor.index.fields.find(({ node }) => {
      return listPath(model, node).some((ancestor) => ancestor.id === id);
    });
  }

  private showNode(node: NodeId, takeFocus: boolean, matches: TextMatch[]): void {
    const { editor, session } = this;
    const field = this.findField(node);
    const path = editor.caret ? listPath(session.model, editor.caret.node) : [];
    const holdsCaret = this.followedSection !== null || path.some(({ id }) => id === node);
    const text = session.model.nodes.get(node)?.text;
    const [match] = text ? matches : [];
    const hadMatches = editor.searchMatches !== null;
    editor.searchMatches = match ? { node, text: text!, ranges: matches } : null;
    const movesCaret = takeFocus && field && (match ?? !holdsCaret);
    if (movesCaret) {
      editor.setCaret(
        match
          ? { node, field: "text", offset: match[0] }
          : { node: field.node, field: field.field, offset: 0 },
      );
    }
    if (movesCaret || match || hadMatches) editor.render();
    if (takeFocus) editor.view.focus();
    const mark = this.scroller.querySelector("mark");
    if (mark) return mark.scrollIntoView({ block: "center" });
    if (node === session.model.section) return;
    const element = findElement(this.scroller, "node", node);
    element?.scrollIntoView({ block: element.clientHeight > 400 ? "start" : "center" });
    element?.animate({ backgroundColor: ["#fdf3dc", "transparent"] }, 1500);
  }

  private restoreNode(node: NodeId): void {
    const group = this.editor.beginStep();
    this.session.addIntent({ kind: "operation", operation: { op: "restore", node }, group });
    void this.session.commitIntents();
    this.editor.view.focus();
  }

  private showState(): void {
    const { caret } = this.editor;
    // Deleted content, or a hidden title, is on the page only while it holds the caret.
    if (caret?.node !== this.caretNode) {
      const { nodes } = this.session.model;
      // An empty cell or an unsaved node counts as live, also inside deleted content.
      const hasDeleted = [...nodes.values()].some(({ state }) => state === "deleted");
      if (hasDeleted || nodes.get(this.caretNode ?? "")?.conflicts) void this.session.waitForRead();
      this.caretNode = caret?.node;
    }
    const location = caret && findCell(this.session.model, caret.node);
    this.lastCell = location ? { row: location.row.id, ...location.cell } : undefined;
    if (this.areControlsOutdated) return;
    this.areControlsOutdated = true;
    void waitForTypingGap().then(() => this.showControls());
  }

  private showControls(): void {
    this.areControlsOutdated = false;
    this.caretOverlay.drawCarets();
    const banner = this.createBanner();
    const toolbar = describeToolbar(this.context, banner);
    if (toolbar !== this.shownToolbar) {
      render(<Toolbar context={this.context} banner={banner} />, this.header);
    }
    this.shownToolbar = toolbar;
    const cursor = this.getCursor();
    if (!cursor || !isLocalId(cursor.node)) this.host.reportCursor(cursor);
  }

  private getCursor(): Cursor | null {
    const { caret } = this.editor;
    if (!caret) return null;
    const other = this.editor.getRange()!.find((end) => end.offset !== caret.offset) ?? caret;
    const anchor = isSameField(other, caret) ? other.offset : caret.offset;
    return { node: getStoredId(caret.node), anchor, head: caret.offset };
  }

  private createBanner(): Banner | null {
    const { model } = this.session;
    const caretPath = listPath(model, this.editor.caret?.node ?? "");
    const pagePath =
      caretPath.at(-1)?.id === model.section ? caretPath : listPath(model, model.section);
    const path = [...pagePath, ...model.ancestors];
    const deleted = path.findLast(({ state }) => state === "deleted");
    const retained = path.findLast(({ state }) => state === "retained");
    const node = deleted ?? retained;
    if (!node) return null;
    const name = describeType(node.type);
    const deleter = this.deleters.get(node.id);
    const deletion = deleter ? `${deleter} deleted this ${name}.` : `This ${name} was deleted.`;
    return {
      node: node.id,
      tone: deleted ? "deleted" : "retained",
      message: deleted
        ? `${deletion} Its text and what you type here are kept, but are not in the manual until you restore it.`
        : `This ${name} is incomplete: it was deleted, and is shown only for the content that was moved or restored into it.`,
      restore: () => this.restoreNode(node.id),
    };
  }
}

function createBlock(className: string): HTMLElement {
  return Object.assign(document.createElement("div"), { className });
}
