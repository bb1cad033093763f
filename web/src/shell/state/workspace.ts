import { computed, effect, signal } from "@preact/signals";
import { ApiError, createRandomKey, type ApiClient } from "../../api/client";
import { EventStream } from "../../api/events";
import type { EditReply, NodeId, NodeSummary, Operation, PeerStatus } from "../../api/types";
import { PRESENT_STATE, type Release } from "../../api/release-types";
import {
  measureDeletion,
  MIN_CONFIRMED_NODE_COUNT,
  type DeletionSize,
} from "../../common/deletion-size";
import { mountPage } from "../../page/index";
import type { Page, PageHost, SaveState } from "../../common/page-contract";
import { Account, type Sender } from "./account";
import { CommandBases, type CommandBase } from "./command-base";
import { Feedback } from "./feedback";
import { formatLink, Navigation } from "./navigation";
import { PeerMonitor } from "./peer-monitor";
import { PresenceTracker } from "./presence";
import { enablePrinting } from "./printing";
import { ViewerRoute } from "./viewer-route";
import { RefreshLoop, retryUntilAnswered } from "../../api/scheduling";
import { describeError, formatCount, formatTitle } from "./wording";

export interface ConflictFilter {
  by?: string;
  kind?: string;
  scope?: NodeSummary;
}

/** Sends one attempt of a request, as the person who began it. */
export type SaveRequest<Reply> = (sender: Sender) => Promise<Reply>;

const MAX_NAMED_REFERRER_COUNT = 5;
const CONFLICT_INTERVAL_MILLIS = 1500;

export type PanelName =
  | "conflicts"
  | "changes"
  | "edits"
  | "replace"
  | "memory"
  | "history"
  | "people"
  | "releases"
  | "comments"
  | "approvals";

/** The state of one tab, which the components render, and the host of its page. */
export class Workspace {
  readonly events: EventStream;
  readonly account: Account;
  readonly bases: CommandBases;
  readonly feedback = new Feedback();
  readonly navigation: Navigation;
  readonly viewer = new ViewerRoute();
  readonly presence: PresenceTracker;
  readonly monitor: PeerMonitor;
  readonly status;
  readonly panel = signal<PanelName | null>(null);
  readonly conflictCount = signal(0);
  readonly conflictFilter = signal<ConflictFilter>({});
  readonly selectedConflict = signal<string | null>(null);
  /** The node whose history is shown; null stands for the open section. */
  readonly historyNode = signal<NodeId | null>(null);
  /** Increases after each edit that the shell has saved. */
  readonly savedEditCount = signal(0);
  /** The commands that will make an edit once the peer has answered their reads. */
  readonly waitingCommandCount = signal(0);
  page?: Page;

  private readonly pageSaveState = signal<SaveState>({ unsavedCount: 0 });
  private readonly shellSaveState = signal<SaveState>({ unsavedCount: 0 });
  readonly saveState = computed<SaveState>(() => ({
    unsavedCount:
      this.pageSaveState.value.unsavedCount +
      this.shellSaveState.value.unsavedCount +
      (this.feedback.dialogs.value.length > 0 ? 0 : this.waitingCommandCount.value),
    error: this.pageSaveState.value.error ?? this.shellSaveState.value.error,
  }));

  /** Whether the page shows changes that the peer may lack. */
  readonly hasUnsavedPage = computed(() => this.pageSaveState.value.unsavedCount > 0);
  readonly hasStalledPage = computed(() => this.hasUnsavedPage.value && this.isSavingStalled);

  private readonly unsavedTexts = new Map<object, string>();
  private countedEditCount = 0;
  private readonly conflictLoop: RefreshLoop = new RefreshLoop(
    () => this.readConflictCount(),
    CONFLICT_INTERVAL_MILLIS,
  );

  constructor(
    readonly api: ApiClient,
    status: PeerStatus,
  ) {
    this.events = new EventStream(api);
    this.account = new Account(api, this.events, async () => this.page?.waitUntilSaved());
    this.bases = new CommandBases(api, this.events);
    this.monitor = new PeerMonitor(api, this.events, status, {
      onNewLink: () => this.presence.announce(),
      showNotice: (notice) => this.feedback.showNotice(notice),
    });
    this.status = this.monitor.status;
    this.navigation = new Navigation(api, this.events, this.feedback);
    this.presence = new PresenceTracker(api, this.account.name, this.navigation.section);
    this.events.subscribe({
      onEdit: () => this.conflictLoop.requestRefresh(),
      onReset: () => {
        this.conflictLoop.requestRefresh();
        this.presence.announce();
      },
    });
    this.navigation.sectionId.subscribe(() => (this.historyNode.value = null));
    this.savedEditCount.subscribe(() => this.conflictLoop.requestUrgentRefresh());
    this.saveState.subscribe(() => this.monitor.loop.requestRefresh());
    addEventListener("beforeunload", (event) => {
      // A tab whose token has expired can save its page's queue only after a reload.
      const isExpired = this.monitor.connection.value === "unauthorized";
      const { unsavedCount } = (isExpired ? this.shellSaveState : this.saveState).value;
      if (unsavedCount > 0) event.preventDefault();
    });
    const hasAccountState = computed(() => this.account.state.value !== undefined);
    hasAccountState.subscribe(
      (value) => value && this.feedback.runAction(() => this.openLatestRelease()),
    );
    this.viewer.findLinkedView = (previous, node) =>
      this.isReader && previous.state.release ? { ...previous, node } : null;
    const needsName = computed(
      () => this.account.state.value?.isRequired === false && this.account.name.value === "",
    );
    needsName.subscribe((value) => value && this.feedback.openDialog({ kind: "name" }));
  }

  get isSavingStalled(): boolean {
    return (
      this.monitor.connection.value !== "connected" || this.saveState.value.error !== undefined
    );
  }

  attachPage(container: HTMLElement): void {
    const page = mountPage(container, this.createPageHost());
    this.page = page;
    this.account.canEdit.subscribe((canEdit) => page.setEditable(canEdit));
    effect(() => page.setCollaborators(this.presence.people.value));
    this.navigation.attachPage(page);
    enablePrinting(this);
  }

  /** Saves one edit. It is retried, under one idempotency key, until the peer answers. */
  submitEdit(base: CommandBase, operations: Operation[]): Promise<EditReply> {
    return this.trackEdit(this.createEditRequest(base, "/edits", { operations }));
  }

  /** Gives `node` the `fields` that it had after `edit`. */
  async revertNode(
    base: CommandBase,
    node: NodeId,
    edit: string,
    fields?: string[],
  ): Promise<void> {
    await this.trackEdit(this.createEditRequest(base, `/nodes/${node}/revert`, { edit, fields }));
  }

  private createEditRequest(
    base: CommandBase,
    path: string,
    fields: object,
  ): SaveRequest<EditReply> {
    const headers = { "idempotency-key": createRandomKey() };
    const version = this.readBaseVersion(base);
    return async ({ author, personalToken }) => {
      const body = { ...fields, author, base: { version: await version } };
      return this.api.requestJson<EditReply>("POST", path, { body, headers, personalToken });
    };
  }

  /** Earlier typing must be among the own edits, or the command would conflict with it. */
  private async readBaseVersion(base: CommandBase): Promise<string> {
    await this.page!.waitUntilSaved();
    return base.formatVersion();
  }

  /**
   * As `trackSave`, for a `request` whose edit Ctrl+Z undoes. That undo waits for the reply, so
   * `request` must not wait for what the page queues after this call.
   */
  async trackEdit<Reply extends { edit: string }>(request: SaveRequest<Reply>): Promise<Reply> {
    const reply = this.trackSave(request);
    const addOwnEdit = ({ edit }: Reply) => (this.bases.addOwnEdit(edit), edit);
    this.page?.addUndoStep(reply.then(addOwnEdit, () => undefined));
    return reply;
  }

  /** Saves a replacement or a revert, and offers its undo in a notice with `message`. Returns the skipped nodes. */
  async submitBulkEdit(
    base: CommandBase,
    path: string,
    fields: object,
    message: string,
  ): Promise<NodeId[]> {
    const request = this.createEditRequest(base, path, fields);
    const { edit, skipped = [] } = await this.trackEdit((sender) =>
      request(sender).catch((error: unknown) => {
        // The history may be lost, so a retry could leave the tab unsaved indefinitely.
        const lacksHistory = error instanceof ApiError && error.code === "history_unavailable";
        throw lacksHistory ? new ApiError(409, error.code, error.message) : error;
      }),
    );
    const caveat =
      skipped.length > 0
        ? ` Not reverted, because of later changes: ${formatCount(skipped.length, "item")}.`
        : "";
    this.feedback.showNotice({
      key: "bulk-edit",
      message: message + caveat,
      tone: caveat ? "warning" : undefined,
      isPersistent: caveat !== "",
      action: {
        label: "Undo",
        run: async () => {
          await this.submitBulkEdit(
            this.bases.beginCommand(),
            `/edits/${edit}/revert`,
            {},
            "Undone.",
          );
        },
      },
    });
    return skipped;
  }

  /** Returns what the user has typed, in the page or in a form, that the peer has not confirmed. */
  getUnsavedText(): string {
    return [this.page!.getUnsavedText(), ...this.unsavedTexts.values()].filter(Boolean).join("\n");
  }

  /** Shows `request`, which must be safe to repeat and saves `text`, as unsaved until it has succeeded. */
  async trackSave<Reply>(request: SaveRequest<Reply>, text = ""): Promise<Reply> {
    this.unsavedTexts.set(request, text);
    const updateState = (difference: number, error?: string) => {
      const unsavedCount = this.shellSaveState.value.unsavedCount + difference;
      this.shellSaveState.value = { unsavedCount, error };
    };
    updateState(1);
    try {
      return await this.account.runAsPresentPerson((sender) =>
        retryUntilAnswered(
          () => request(sender),
          (error) => updateState(0, describeError(error)),
        ),
      );
    } finally {
      this.unsavedTexts.delete(request);
      updateState(-1);
      this.savedEditCount.value++;
    }
  }

  async setOnline(isOnline: boolean): Promise<void> {
    await this.api.setOnline(isOnline);
    this.monitor.loop.requestUrgentRefresh();
  }

  /** Returns whether content may go into `node`. If that was deleted, asks the user. */
  async confirmDestination(node: NodeId): Promise<boolean> {
    const locations = retryUntilAnswered(() => this.api.getLocations([node]));
    this.page?.addWaitingCommand(locations);
    const [location] = await locations;
    if (location?.state !== "deleted") return true;
    return this.feedback.requestConfirmation({
      title: "Move into a deleted section?",
      message: `“${formatTitle(location)}” was deleted. It would return marked as incomplete, without its own content.`,
      confirmLabel: "Move it there",
    });
  }

  /** Lists the computers that hold `edit`, which `subject` describes. */
  showHolders(edit: string, subject: string): void {
    this.feedback.openDialog({ kind: "holders", edit, subject });
  }

  /** Returns whether `root`, or else the selection, may be deleted. If it is large or referenced, asks the user. */
  async confirmDeletion(size: DeletionSize, root?: NodeSummary): Promise<boolean> {
    const uses = root ? await this.describeReferrers(root.id) : "";
    if (size.nodeCount < MIN_CONFIRMED_NODE_COUNT && !uses) return true;
    return this.feedback.requestConfirmation({
      title: root ? `Delete “${formatTitle(root)}”?` : "Delete the selection?",
      message: `${uses}It holds ${formatCount(size.nodeCount - (root ? 1 : 0), "item")} with ${formatCount(size.wordCount, "word")}. They move to the memory area on every computer, and can be restored from there.`,
      confirmLabel: "Delete",
    });
  }

  /** Returns a sentence, or "" if nothing outside `root` refers to it. */
  private async describeReferrers(root: NodeId): Promise<string> {
    const { items, totalCount } = await retryUntilAnswered(() =>
      this.api.requestJson<{ items: NodeSummary[]; totalCount: number }>(
        "GET",
        `/nodes/${root}/referrers`,
      ),
    );
    const titles = items.slice(0, MAX_NAMED_REFERRER_COUNT).map((item) => `“${formatTitle(item)}”`);
    if (totalCount > titles.length)
      titles.push(`and ${formatCount(totalCount - titles.length, "other section")}`);
    return totalCount === 0
      ? ""
      : `It is used in ${titles.join(", ")}, where the references will break. `;
  }

  togglePanel(name: PanelName): void {
    this.panel.value = this.panel.value === name ? null : name;
  }

  showHistory(node: NodeId): void {
    this.historyNode.value = node;
    this.panel.value = "history";
  }

  openExportDialog(node: NodeId): void {
    this.feedback.openDialog({
      kind: "export",
      view: { state: PRESENT_STATE, baseline: null, node },
    });
  }

  async copyLink(node: NodeId): Promise<void> {
    const link = formatLink(node);
    // Browsers offer the clipboard on loopback addresses, but not on other plain HTTP origins.
    if (isSecureContext) await navigator.clipboard.writeText(link);
    const message = isSecureContext ? "Link copied. It keeps working if the section moves." : link;
    this.feedback.showNotice({ message, key: "link", isPersistent: !isSecureContext });
  }

  /** Whoever only reads starts on the latest signed release in force, or else on the draft. */
  private async openLatestRelease(): Promise<void> {
    if (!this.isReader) return;
    const { items } = await this.api.requestJson<{ items: Release[] }>("GET", "/releases");
    const latest = items.findLast(({ signer, withdrawal }) => signer !== null && !withdrawal);
    if (!latest || this.viewer.view.value) return;
    const node = new URLSearchParams(location.hash.slice(1)).get("node") ?? "root";
    this.viewer.openView({ state: { release: latest.id }, baseline: null, node }, true);
  }

  private get isReader(): boolean {
    const { isRequired = false, person } = this.account.state.value ?? {};
    return isRequired && !person?.roles.some((role) => role !== "reader");
  }

  private createPageHost(): PageHost {
    return {
      api: this.api,
      events: this.events,
      device: this.status.value,
      getAuthor: () => this.account.name.value,
      navigateTo: (node) => this.navigation.navigateTo(node),
      trackCommand: (command) => {
        this.page?.addWaitingCommand(command);
        this.waitingCommandCount.value++;
        return command.finally(() => this.waitingCommandCount.value--);
      },
      reportSavedEdit: (edit) => this.bases.addOwnEdit(edit),
      reportSaveState: (state) => (this.pageSaveState.value = state),
      reportCursor: (cursor) => {
        if (cursor && cursor.node !== this.presence.cursor.value?.node)
          this.historyNode.value = cursor.node;
        this.presence.cursor.value = cursor;
      },
      showNotice: (notice) => this.feedback.showNotice(notice),
      requestConfirmation: (confirmation) => this.feedback.requestConfirmation(confirmation),
      getAnnouncedVersion: () => this.bases.getAnnouncedVersion(),
      confirmDeletion: async (deletion) => {
        const base = this.bases.beginCommand();
        const size = await measureDeletion(this.api, deletion);
        if (!(await this.confirmDeletion(size))) return undefined;
        return { ...size, baseVersion: await base.formatVersion() };
      },
      showConflict: (conflictId) => {
        this.selectedConflict.value = conflictId;
        this.panel.value = "conflicts";
      },
      showHistory: (node) => this.showHistory(node),
      pickNode: (title) => this.feedback.pickNode(title, false),
    };
  }

  /** A busy peer may answer with an earlier count, but not after the user's own decision. */
  private async readConflictCount(): Promise<void> {
    const { value: savedEditCount } = this.savedEditCount;
    const query = {
      exact: savedEditCount > this.countedEditCount || this.panel.value === "conflicts",
    };
    type Reply = { count: number; isStale: boolean };
    const reply = await this.api.requestJson<Reply>("GET", "/conflicts/count", { query });
    this.conflictCount.value = reply.count;
    this.countedEditCount = savedEditCount;
    if (reply.isStale) this.conflictLoop.requestRefresh();
  }
}
