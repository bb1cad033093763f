/**
 * Orders input after an undo. Only the peer knows the result of an undo, so input that arrives
 * before that result is kept, and runs once the page shows it.
 */
import type { PageSession } from "../sync/session";

/** Deferred input is neither shown nor stored, so it does not wait for a peer that hangs. */
const TIMEOUT_MILLIS = 5000;

export class DeferredInput {
  private readonly inputs: (() => unknown)[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** Set from a timeout until no undo is pending. */
  private hasTimedOut = false;
  private isRunning = false;

  constructor(private readonly session: PageSession) {
    addEventListener("pagehide", () => this.runAll());
  }

  /** Returns false if `input` need not wait; the caller then runs it. */
  deferInput(input: () => unknown): boolean {
    if (this.isRunning || !this.mustWait) return false;
    this.inputs.push(input);
    this.timer ??= setTimeout(() => {
      this.hasTimedOut = true;
      this.runAll();
    }, TIMEOUT_MILLIS);
    return true;
  }

  /** As `deferInput`, but only if other input is waiting. */
  deferIfBehindInput(input: () => unknown): boolean {
    return this.inputs.length > 0 && this.deferInput(input);
  }

  /** Runs the input up to the next undo whose result it has to wait for. */
  runReadyInput(): void {
    this.hasTimedOut &&= this.session.isUndoPending;
    this.runWhile(() => !this.mustWait);
  }

  /** Runs all input on the text as it is shown. */
  runAll(): void {
    this.runWhile(() => true);
  }

  private get mustWait(): boolean {
    const { isUndoPending, stallReason } = this.session;
    return isUndoPending && stallReason === undefined && !this.hasTimedOut;
  }

  private runWhile(canRun: () => boolean): void {
    if (this.isRunning) return;
    this.isRunning = true;
    try {
      while (this.inputs.length > 0 && canRun()) this.inputs.shift()!();
    } finally {
      this.isRunning = false;
    }
    if (this.inputs.length > 0) return;
    clearTimeout(this.timer);
    this.timer = undefined;
  }
}
