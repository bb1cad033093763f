/**
 * Orders input after what only the peer knows: the result of an undo or table command, or the rows
 * around the caret. Input that arrives before that is kept, and runs once the page shows it.
 */
import type { PageSession } from "../sync/session";
import type { CaretWindow } from "./caret-window";

/** Deferred input is neither shown nor stored, so it does not wait for a peer that hangs. */
const TIMEOUT_MILLIS = 5000;

export class DeferredInput {
  private readonly inputs: (() => unknown)[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** Set from a timeout until nothing is pending. */
  private hasTimedOut = false;
  private isRunning = false;

  constructor(
    private readonly session: PageSession,
    private readonly caretWindow: CaretWindow,
  ) {
    addEventListener("pagehide", () => this.runAll());
  }

  /** Returns false if `input` need not wait; the caller then runs it. */
  deferInput(input: () => unknown): boolean {
    if (!this.isRunning) this.caretWindow.loadIfDetached();
    if (this.isRunning || !this.mustWait) return false;
    this.inputs.push(input);
    this.startTimer();
    return true;
  }

  /** Runs `input`, which could not act yet, again before all later input. */
  repeatInput(input: () => unknown): void {
    this.inputs.unshift(input);
    this.startTimer();
    this.runReadyInput();
  }

  /** As `deferInput`, but only if other input is waiting. */
  deferIfBehindInput(input: () => unknown): boolean {
    return this.inputs.length > 0 && this.deferInput(input);
  }

  /** Runs the input up to the first that has to wait. */
  runReadyInput(): void {
    this.hasTimedOut &&= this.isPending;
    this.runWhile(() => !this.mustWait);
  }

  /** Runs all input on the text as it is shown. */
  runAll(): void {
    this.runWhile(() => true);
  }

  private get mustWait(): boolean {
    return this.isPending && this.session.stallReason === undefined && !this.hasTimedOut;
  }

  private get isPending(): boolean {
    return this.session.isResultPending || this.caretWindow.isLoading;
  }

  private startTimer(): void {
    this.timer ??= setTimeout(() => {
      this.hasTimedOut = true;
      this.runAll();
    }, TIMEOUT_MILLIS);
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
