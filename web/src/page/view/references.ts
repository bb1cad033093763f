import { ApiError, type ApiClient } from "../../api/client";
import type { EditEvent, NodeId, NodeSummary } from "../../api/types";
import { TaskQueue } from "../../scheduling";
import { waitForTypingPause } from "../../typing";
import { isLocalId } from "../sync/intents";
import type { ReferenceSource } from "./render";

const REFRESH_DELAY_MILLIS = 500;
const MAX_NAME_COUNT = 50;

/**
 * The numbers and titles of headings and cross-reference targets. Rendering asks for them; what is
 * unknown is read in the background, and what was asked for is read again after structural edits.
 */
export class References implements ReferenceSource {
  private summaries = new Map<NodeId, NodeSummary | null | undefined>();
  private readonly anchors = new Map<string, NodeId | null | undefined>();
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** Refreshes run in order, so that an older reply cannot replace a newer one. */
  private readonly refreshes = new TaskQueue();

  constructor(
    private readonly api: ApiClient,
    private readonly onChange: () => void,
  ) {}

  getSummary(id: NodeId): NodeSummary | null | undefined {
    return isLocalId(id) ? undefined : this.lookUp(this.summaries, id);
  }

  findAnchor(name: string): NodeId | null | undefined {
    return this.lookUp(this.anchors, name);
  }

  /** Forgets what the previous section asked for. */
  clear(): void {
    this.summaries = new Map();
    this.anchors.clear();
  }

  handleEdit({ changes }: EditEvent): void {
    if (changes.some(({ op }) => op !== "text" && op !== "setMarks")) this.scheduleRefresh();
  }

  scheduleRefresh(delayMillis = REFRESH_DELAY_MILLIS): void {
    if (delayMillis === 0) clearTimeout(this.timer);
    else if (this.timer !== undefined) return;
    const isDeferrable = delayMillis > 0;
    this.timer = setTimeout(() => void this.refresh(isDeferrable), delayMillis);
  }

  private lookUp<Value>(cache: Map<string, Value | undefined>, key: string): Value | undefined {
    if (!cache.has(key)) {
      cache.set(key, undefined);
      this.scheduleRefresh(0);
    }
    return cache.get(key);
  }

  private async refresh(isDeferrable: boolean): Promise<void> {
    if (isDeferrable) await waitForTypingPause();
    await this.refreshes.submitTask(() => this.readAll());
  }

  private async readAll(): Promise<void> {
    this.timer = undefined;
    try {
      const [hasNewAnchor, hasNewSummary] = [await this.readAnchors(), await this.readSummaries()];
      if (hasNewAnchor || hasNewSummary) this.onChange();
    } catch (error) {
      // The reset that follows a reconnect schedules the next attempt.
      if (!(error instanceof ApiError)) throw error;
    }
  }

  private async readAnchors(): Promise<boolean> {
    const unknown = [...this.anchors].flatMap(([name, id]) => (id === undefined ? [name] : []));
    for (let index = 0; index < unknown.length; index += MAX_NAME_COUNT) {
      const names = unknown.slice(index, index + MAX_NAME_COUNT);
      type Reply = { items: { name: string; node: NodeId }[] };
      const query = { names: names.join() };
      const { items } = await this.api.requestJson<Reply>("GET", "/anchors", { query });
      for (const name of names) this.anchors.set(name, null);
      for (const { name, node } of items) this.anchors.set(name, node);
    }
    return unknown.length > 0;
  }

  private async readSummaries(): Promise<boolean> {
    const { summaries } = this;
    const ids = [...summaries.keys()];
    if (ids.length === 0) return false;
    const before = JSON.stringify([...summaries]);
    const locations = await this.api.getLocations(ids);
    const isFirstRead = ids.some((id) => summaries.get(id) === undefined);
    ids.forEach((id, index) => summaries.set(id, locations[index] ?? null));
    return isFirstRead || before !== JSON.stringify([...summaries]);
  }
}
