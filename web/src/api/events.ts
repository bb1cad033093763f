import { getLocks, sleep } from "./scheduling";
import { ApiError, type ApiClient } from "./client";
import type { EditEvent } from "./types";

export type ConnectionState = "connecting" | "connected" | "disconnected" | "unauthorized";

export interface EventSubscriber {
  onEdit?(event: EditEvent): void;
  /**
   * Events were missed, so the tree must be read again. Also follows every connect, the first
   * included. Sequence numbers restart with the peer: discard reads that began before a reset.
   */
  onReset?(): void;
  onConnectionChange?(state: ConnectionState): void;
}

const RECONNECT_DELAY_MILLIS = 300;
/** Each write of the peer wakes three of the browser's threads, which costs more than its events. */
const BATCH_INTERVAL_MILLIS = 30;
const DATA_PREFIX = "data: ";

type StreamEvent = EditEvent | { reset: true };

type Message =
  | { kind: "stateRequest" }
  | { kind: "state"; state: ConnectionState }
  | { kind: "events"; events: StreamEvent[] };

/**
 * The tab's subscription to GET /events. A browser opens at most six connections to a peer for all
 * its tabs, so only the tab that holds a lock connects, and relays to the others.
 */
export class EventStream {
  private readonly subscribers = new Set<EventSubscriber>();
  private readonly channel: BroadcastChannel | undefined;
  private connectionState: ConnectionState = "connecting";
  private isLeader = false;

  constructor(private readonly api: ApiClient) {
    const locks = getLocks();
    if (!locks) {
      void this.maintainConnection();
      return;
    }
    const name = `keel.events.${api.token}`;
    this.channel = new BroadcastChannel(name);
    this.channel.onmessage = ({ data }: MessageEvent<Message>) => this.handleMessage(data);
    this.publishMessage({ kind: "stateRequest" });
    void locks.request(name, () => this.maintainConnection());
  }

  /** Returns the function that unsubscribes. */
  subscribe(subscriber: EventSubscriber): () => void {
    this.subscribers.add(subscriber);
    return () => this.subscribers.delete(subscriber);
  }

  private async maintainConnection(): Promise<never> {
    this.isLeader = true;
    this.publishMessage({ kind: "state", state: "connecting" });
    for (;;) {
      let state: ConnectionState = "disconnected";
      try {
        await this.readEvents();
      } catch (error) {
        if (error instanceof ApiError && error.status === 401) state = "unauthorized";
      }
      this.publishMessage({ kind: "state", state });
      await sleep(RECONNECT_DELAY_MILLIS);
    }
  }

  /** Uses fetch, because EventSource cannot send the Authorization header. */
  private async readEvents(): Promise<void> {
    const controller = new AbortController();
    if (!this.channel) {
      // Tabs that cannot share a connection keep one only while they are visible.
      if (document.hidden) return;
      document.onvisibilitychange = () => controller.abort();
    }
    const options = { query: { intervalMillis: BATCH_INTERVAL_MILLIS }, signal: controller.signal };
    const response = await this.api.sendRequest("GET", "/events", options);
    const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
    this.publishMessage({ kind: "state", state: "connected" });
    let partialLine = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = (partialLine + chunk.value).split("\n");
      partialLine = lines.pop()!;
      const events = lines
        .filter((line) => line.startsWith(DATA_PREFIX))
        .map((line) => JSON.parse(line.slice(DATA_PREFIX.length)) as StreamEvent);
      this.publishMessage({ kind: "events", events });
    }
  }

  private publishMessage(message: Message): void {
    this.channel?.postMessage(message);
    this.handleMessage(message);
  }

  private handleMessage(message: Message): void {
    if (message.kind === "state") {
      this.setState(message.state);
    } else if (message.kind === "events") {
      for (const event of message.events) {
        this.notifySubscribers((subscriber) =>
          "reset" in event ? subscriber.onReset?.() : subscriber.onEdit?.(event),
        );
      }
    } else if (this.isLeader) {
      this.publishMessage({ kind: "state", state: this.connectionState });
    }
  }

  private setState(state: ConnectionState): void {
    if (state === this.connectionState) return;
    if (this.connectionState === "connected") this.api.identity?.requireVerification();
    this.connectionState = state;
    this.notifySubscribers((subscriber) => subscriber.onConnectionChange?.(state));
    if (state === "connected") this.notifySubscribers((subscriber) => subscriber.onReset?.());
  }

  private notifySubscribers(notify: (subscriber: EventSubscriber) => void): void {
    for (const subscriber of this.subscribers) {
      try {
        notify(subscriber);
      } catch (error) {
        reportError(error);
      }
    }
  }
}
