import { computed, signal } from "@preact/signals";
import type { NodeId, NodeLocation, OutlineRow, OutlineWindow } from "../../api/types";
import { isStructural } from "../state/navigation";
import { RefreshLoop, retryUntilAnswered, TaskQueue } from "../../api/scheduling";
import { formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";

export const ROW_HEIGHT = 28;

/** Half of it covers the tallest viewport, about 3,600 pixels, and the prefetched rows. */
const WINDOW_ROW_COUNT = 300;
const PREFETCH_ROW_COUNT = 20;
const REFRESH_INTERVAL_MILLIS = 300;
/** After this long, a user acts on the row that is shown as selected, not on an expected one. */
const MAX_TYPE_AHEAD_MILLIS = 1000;

type WindowPosition = { start: number } | { anchor: NodeId };

function findIndex({ start, rows }: OutlineWindow, node: NodeId | null): number | null {
  const index = rows.findIndex(({ id }) => id === node);
  return index < 0 ? null : start + index;
}

/**
 * The rows around the viewport, the expanded nodes and the selection. The peer flattens and
 * numbers the tree, so memory and time here do not depend on the size of the manual.
 */
export class OutlineModel {
  readonly window = signal<OutlineWindow>({ start: 0, totalCount: 0, rows: [] });
  readonly expanded = signal<ReadonlySet<NodeId>>(new Set());
  readonly selectedId = signal<NodeId | null>(null);
  readonly viewport = signal({ top: 0, height: 0 });
  /** A scroll position for the view to apply. */
  readonly scrollRequest = signal({ top: 0 });

  private readonly loads = new TaskQueue();
  private readonly commands = new TaskQueue();
  private readonly loop = new RefreshLoop(() => this.reloadViewport(), REFRESH_INTERVAL_MILLIS);
  private selectedIndex = 0;
  private commandStartMillis: number | undefined;
  /** The node that the outline itself is opening; the selection may have moved on since. */
  private openedId: NodeId | null = null;
  /** The nodes that have changed since the pending window was requested; null without one. */
  private changedIds: Set<NodeId> | null = null;

  constructor(readonly workspace: Workspace) {
    const shownIds = computed(
      () => new Set(this.window.value.rows.flatMap(({ id, labelNode }) => [id, labelNode])),
    );
    workspace.events.subscribe({
      onReset: () => this.loop.requestRefresh(),
      onEdit: ({ changes }) => {
        for (const { node } of changes) this.changedIds?.add(node);
        // An edit that opens or closes a conflict may change nothing else.
        if (
          changes.length === 0 ||
          changes.some((change) => isStructural(change) || shownIds.value.has(change.node))
        ) {
          this.loop.requestRefresh();
        }
      },
    });
    let hasOpenedSection = false;
    workspace.navigation.target.subscribe((target) => {
      // The section that opens at the start must not replace a selection made meanwhile.
      const isLate = !hasOpenedSection && this.selectedId.peek() !== null;
      hasOpenedSection ||= target !== null;
      if (target && target.id !== this.openedId && !isLate) {
        this.runCommand(() => this.revealNode(target));
      }
      this.openedId = null;
    });
  }

  /** Runs user commands in order, so that each sees the selection that the previous one left. */
  runCommand(command: () => Promise<unknown>): void {
    this.workspace.feedback.runAction(() => this.submitCommand(command));
  }

  /** As `runCommand`, for a `command` that may make an edit once the peer has answered its reads. */
  runEditCommand(command: () => Promise<unknown>): void {
    const result = this.submitCommand(command);
    this.workspace.page?.addWaitingCommand(result);
    this.workspace.feedback.runAction(() => result);
  }

  private submitCommand(command: () => Promise<unknown>): Promise<void> {
    const runTimed = async () => {
      this.commandStartMillis = performance.now();
      await command().finally(() => (this.commandStartMillis = undefined));
    };
    return this.commands.submitTask(runTimed);
  }

  /** Whether a command that is submitted now may run much later. */
  get isBlocked(): boolean {
    const waitMillis = performance.now() - (this.commandStartMillis ?? Infinity);
    return this.workspace.isSavingStalled || waitMillis > MAX_TYPE_AHEAD_MILLIS;
  }

  /** Selects at once, and again after the pending commands, which may select another row. */
  selectByPointer(node: NodeId): void {
    this.selectedId.value = node;
    this.selectedIndex = this.findRowIndex(node) ?? this.selectedIndex;
    this.runCommand(() => Promise.resolve((this.selectedId.value = node)));
  }

  openNode(node: NodeId, takeFocus: boolean): void {
    this.openedId = node;
    this.workspace.navigation.navigateTo(node, takeFocus);
  }

  findRow(node: NodeId | null): OutlineRow | undefined {
    return this.window.value.rows.find(({ id }) => id === node);
  }

  findRowIndex(node: NodeId | null): number | null {
    return findIndex(this.window.value, node);
  }

  isExpanded(row: OutlineRow): boolean {
    return row.depth === 0 || this.expanded.value.has(row.id);
  }

  setViewport(top: number, height: number): void {
    this.viewport.value = { top, height };
    this.refreshIfUncovered();
  }

  /**
   * Returns the row of `node`, or of the root for null. If the outline does not show `node`, tells
   * the user why and returns undefined: a command never acts on another row, or on an unseen one.
   */
  async requireRow(node = this.selectedId.value): Promise<OutlineRow | undefined> {
    if (node === null) return this.selectIndex(0);
    if (!this.findRow(node)) await this.loadWindow({ anchor: node });
    const index = this.findRowIndex(node);
    if (index !== null) return this.selectIndex(index);
    const location = await this.selectNode(node);
    const name = location ? `“${formatTitle(location)}”` : "The selected row";
    const reason = this.findRow(node)
      ? "was hidden in a collapsed section. It is shown now."
      : "has been deleted.";
    const message = `Nothing was changed: ${name} ${reason}`;
    this.workspace.feedback.showNotice({ message, tone: "warning", key: "outline-refusal" });
    this.refreshIfUncovered();
  }

  /** From a row that has left the outline, moves as from the index that it had. */
  async moveSelection(rowCount: number): Promise<void> {
    const node = this.selectedId.value;
    if (node !== null && !this.findRow(node)) await this.loadWindow({ anchor: node });
    await this.selectIndex((this.findRowIndex(node) ?? this.selectedIndex) + rowCount);
  }

  async selectIndex(index: number): Promise<OutlineRow> {
    let window = this.window.value;
    const clampIndex = () => Math.max(0, Math.min(index, window.totalCount - 1));
    if (!window.rows[clampIndex() - window.start]) {
      window = await this.loadWindow({ start: Math.max(0, clampIndex() - WINDOW_ROW_COUNT / 2) });
    }
    this.selectedIndex = clampIndex();
    const row = window.rows[this.selectedIndex - window.start]!;
    this.selectedId.value = row.id;
    const { top, height } = this.viewport.value;
    const rowTop = this.selectedIndex * ROW_HEIGHT;
    const nextTop = Math.min(rowTop, Math.max(top, rowTop + ROW_HEIGHT - height));
    if (nextTop !== top) this.scrollTo(nextTop);
    return row;
  }

  /** Expands the ancestors of `node` and selects it. A node that is not visible is ignored. */
  async selectNode(node: NodeId): Promise<NodeLocation | null> {
    const [location] = await retryUntilAnswered(() => this.workspace.api.getLocations([node]));
    if (location) await this.revealNode(location);
    return location ?? null;
  }

  /** Returns `node` or its nearest ancestor that has a row. A DITA topic or body has none. */
  async findRowNode(node: NodeId): Promise<NodeId> {
    const [location] = await retryUntilAnswered(() => this.workspace.api.getLocations([node]));
    const parent = location?.ancestors.at(-1);
    return parent && !location!.hasRow ? this.findRowNode(parent.id) : node;
  }

  async setExpanded(node: NodeId, isExpanded: boolean): Promise<void> {
    const expanded = new Set(this.expanded.value);
    if (isExpanded) expanded.add(node);
    else expanded.delete(node);
    this.expanded.value = expanded;
    await this.reloadViewport();
  }

  /** Keeps the first visible row in position, whatever was inserted or removed above it. */
  reloadViewport(): Promise<void> {
    return this.loads.submitTask(async () => {
      const topIndex = Math.floor(this.viewport.value.top / ROW_HEIGHT);
      const anchor = this.window.value.rows[topIndex - this.window.value.start]?.id;
      const start = Math.max(0, topIndex - WINDOW_ROW_COUNT / 2);
      const window = await this.fetchWindow({ start, anchor });
      const shift = (findIndex(window, anchor ?? null) ?? topIndex) - topIndex;
      if (shift !== 0) this.scrollTo(this.viewport.value.top + shift * ROW_HEIGHT);
      this.refreshIfUncovered();
    });
  }

  private async revealNode({ id, ancestors, state }: NodeLocation): Promise<void> {
    if (state === "deleted") return;
    this.expanded.value = new Set([...this.expanded.value, ...ancestors.map((node) => node.id)]);
    const index = findIndex(await this.loadWindow({ anchor: id }), id);
    if (index === null) return this.reloadViewport();
    const { top, height } = this.viewport.value;
    const rowTop = index * ROW_HEIGHT;
    if (rowTop < top || rowTop > top + height) this.scrollTo(Math.max(0, rowTop - height / 3));
    await this.selectIndex(index);
  }

  /** The viewport may have moved since the window was requested. */
  private refreshIfUncovered(): void {
    const { top, height } = this.viewport.value;
    const { start, rows, totalCount } = this.window.value;
    const first = Math.max(0, top / ROW_HEIGHT - PREFETCH_ROW_COUNT);
    const rowCount = Math.min(height / ROW_HEIGHT + PREFETCH_ROW_COUNT, WINDOW_ROW_COUNT / 2 - 1);
    const end = Math.min(totalCount, top / ROW_HEIGHT + rowCount);
    if (first < start || end > start + rows.length) this.loop.requestUrgentRefresh();
  }

  private scrollTo(top: number): void {
    this.viewport.value = { ...this.viewport.value, top };
    this.scrollRequest.value = { top };
  }

  private loadWindow(position: WindowPosition): Promise<OutlineWindow> {
    return this.loads.submitTask(() => this.fetchWindow(position));
  }

  private async fetchWindow(position: { start?: number; anchor?: NodeId }): Promise<OutlineWindow> {
    const body = { ...position, count: WINDOW_ROW_COUNT, expanded: [...this.expanded.value] };
    const changedIds = (this.changedIds = new Set<NodeId>());
    const window = await retryUntilAnswered(() =>
      this.workspace.api.requestJson<OutlineWindow>("POST", "/outline", { body }),
    ).finally(() => (this.changedIds = null));
    if (
      window.isIndexing ||
      window.rows.some(({ id, labelNode = id }) => changedIds.has(id) || changedIds.has(labelNode))
    )
      this.loop.requestRefresh();
    this.window.value = window;
    return window;
  }
}
