import { ApiError } from "./client";
import { waitForTypingPause } from "./typing";

const RETRY_DELAY_MILLIS = 400;

/** A task waits this many times its own duration before it runs again. */
const IDLE_FACTOR = 8;
const MAX_IDLE_MILLIS = 10_000;

export function sleep(millis: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, millis));
}

/** Web Locks need a secure context, which every loopback address is. */
export function getLocks(): LockManager | undefined {
  return navigator.locks;
}

/** Repeats `request` while it fails with a retryable error, such as during a peer's restart. */
export async function retryUntilAnswered<Value>(
  request: () => Promise<Value>,
  onRetry?: (error: ApiError) => void,
): Promise<Value> {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!(error instanceof ApiError && error.isRetryable)) throw error;
      onRetry?.(error);
      await sleep(RETRY_DELAY_MILLIS);
    }
  }
}

/**
 * Runs a read of the peer whenever its result may be outdated. Runs never overlap, and a slow read
 * is repeated less often, so a stream of remote edits cannot keep the peer busy with it.
 */
export class RefreshLoop {
  private isRunning = false;
  private isOutdated = false;
  private isUrgent = false;
  private endPause?: () => void;

  constructor(
    private readonly task: () => Promise<void>,
    private readonly minIntervalMillis: number,
    private readonly waitForTyping = waitForTypingPause,
  ) {}

  requestRefresh(): void {
    this.isOutdated = true;
    if (!this.isRunning) void this.runWhileOutdated();
  }

  /** Skips the pause between runs, for the result of the user's own action. */
  requestUrgentRefresh(): void {
    this.isUrgent = true;
    this.endPause?.();
    this.requestRefresh();
  }

  private async runWhileOutdated(): Promise<void> {
    this.isRunning = true;
    while (this.isOutdated) {
      await this.waitForTyping();
      this.isOutdated = this.isUrgent = false;
      const startMillis = performance.now();
      try {
        await this.task();
      } catch (error) {
        // The status bar reports a peer that does not answer or refuses the token.
        if (!(error instanceof ApiError)) reportError(error);
        else if (error.isRetryable) this.isOutdated = true;
      }
      const idleMillis = Math.min(MAX_IDLE_MILLIS, IDLE_FACTOR * (performance.now() - startMillis));
      if (!this.isUrgent) {
        await new Promise<void>((resolve) => {
          this.endPause = resolve;
          setTimeout(resolve, Math.max(this.minIntervalMillis, idleMillis));
        });
      }
    }
    this.isRunning = false;
  }
}

/** Runs tasks one at a time, in the order of their submission. */
export class TaskQueue {
  private lastTask: Promise<unknown> = Promise.resolve();

  submitTask<Value>(task: () => Promise<Value>): Promise<Value> {
    const result = this.lastTask.then(task);
    this.lastTask = result.catch(() => {});
    return result;
  }
}
