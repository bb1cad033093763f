import { computed, signal } from "@preact/signals";
import type { ApiClient } from "../../api/client";
import type { ConnectionState, EventStream } from "../../api/events";
import type { OfflineChanges, PeerStatus } from "../../api/types";
import type { Notice } from "../../common/page-contract";
import { RefreshLoop } from "../../api/scheduling";

const STATUS_INTERVAL_MILLIS = 500;
/** A frozen peer keeps its connections open, so only a missing reply reveals it. */
const STATUS_TIMEOUT_MILLIS = 4000;
/** Holds the `startMillis` of the peer's process while that works offline. Shared by all tabs. */
const OFFLINE_PROCESS_KEY = "keel.offlineProcess";

interface MonitorListener {
  onNewLink(): void;
  showNotice(notice: Notice): void;
}

/** Polls the state of the peer on this computer. */
export class PeerMonitor {
  readonly status;
  /** The end of the latest offline period in which others edited. */
  readonly offlineEndMillis = signal<number | null>(null);
  readonly loop = new RefreshLoop(() => this.readStatus(), STATUS_INTERVAL_MILLIS / 2);

  private readonly streamState = signal<ConnectionState>("connecting");
  private readonly hasTimedOut = signal(false);
  readonly connection = computed(() =>
    this.hasTimedOut.value ? "disconnected" : this.streamState.value,
  );

  constructor(
    private readonly api: ApiClient,
    events: EventStream,
    status: PeerStatus,
    private readonly listener: MonitorListener,
  ) {
    this.status = signal(status);
    events.subscribe({ onConnectionChange: (state) => (this.streamState.value = state) });
    setInterval(() => this.loop.requestRefresh(), STATUS_INTERVAL_MILLIS);
  }

  private async readStatus(): Promise<void> {
    const timer = setTimeout(() => (this.hasTimedOut.value = true), STATUS_TIMEOUT_MILLIS);
    const [status, changes] = await Promise.all([
      this.api.getStatus({ query: { backlog: true, exact: false } }),
      this.api.requestJson<OfflineChanges>("GET", "/offline-changes", { query: { limit: 0 } }),
    ]).finally(() => {
      clearTimeout(timer);
      if (this.hasTimedOut.value) this.loop.requestUrgentRefresh();
      this.hasTimedOut.value = false;
    });
    if (status.connectedPeerCount > this.status.value.connectedPeerCount) this.listener.onNewLink();
    this.status.value = status;
    this.offlineEndMillis.value = changes.endMillis;
    this.trackOfflineSwitch(status);
  }

  private trackOfflineSwitch({ online, startMillis }: PeerStatus): void {
    if (!online) return localStorage.setItem(OFFLINE_PROCESS_KEY, String(startMillis));
    const offlineProcess = localStorage.getItem(OFFLINE_PROCESS_KEY);
    localStorage.removeItem(OFFLINE_PROCESS_KEY);
    if (offlineProcess === null || offlineProcess === String(startMillis)) return;
    this.listener.showNotice({
      message: "“Work offline” ended when Keel restarted. Edits are being exchanged again.",
      tone: "warning",
      key: "offline-ended",
      isPersistent: true,
      action: { label: "Go offline again", run: () => this.api.setOnline(false) },
    });
  }
}
