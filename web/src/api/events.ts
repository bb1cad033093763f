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

/** The tab's one subscription to GET /events. It reconnects until it is closed. */
export class EventStream {
  private readonly subscribers = new Set<EventSubscriber>();
  private readonly closing = new AbortController();
  private connectionState: ConnectionState = "connecting";

  constructor(private readonly api: ApiClient) {
    void this.maintainConnection();
  }

  get state(): ConnectionState {
    return this.connectionState;
  }

  /** Returns the function that unsubscribes. */
  subscribe(subscriber: EventSubscriber): () => void {
    this.subscribers.add(subscriber);
    return () => this.subscribers.delete(subscriber);
  }

  close(): void {
    this.closing.abort();
  }

  private async maintainConnection(): Promise<void> {
    while (!this.closing.signal.aborted) {
      let nextState: ConnectionState = "disconnected";
      try {
        await this.readEvents();
      } catch (error) {
        if (error instanceof ApiError && error.status === 401) nextState = "unauthorized";
      }
      this.setState(nextState);
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MILLIS));
    }
  }

  /** Uses fetch, because EventSource cannot send the Authorization header. */
  private async readEvents(): Promise<void> {
    const options = {
      query: { intervalMillis: BATCH_INTERVAL_MILLIS },
      signal: this.closing.signal,
    };
    const response = await this.api.sendRequest("GET", "/events", options);
    const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
    this.setState("connected");
    this.notifySubscribers((subscriber) => subscriber.onReset?.());
    let partialLine = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = (partialLine + chunk.value).split("\n");
      partialLine = lines.pop()!;
      for (const line of lines) {
        if (!line.startsWith(DATA_PREFIX)) continue;
        const event = JSON.parse(line.slice(DATA_PREFIX.length)) as EditEvent | { reset: true };
        this.notifySubscribers((subscriber) =>
          "reset" in event ? subscriber.onReset?.() : subscriber.onEdit?.(event),
        );
      }
    }
  }

  private setState(state: ConnectionState): void {
    if (state === this.connectionState) return;
    this.connectionState = state;
    this.notifySubscribers((subscriber) => subscriber.onConnectionChange?.(state));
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
