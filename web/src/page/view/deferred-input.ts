/**
 * Orders input after what only the peer knows: the result of an undo or table command, or the rows
 * around the caret. Input that arrives before that is kept, and runs once the page shows it.
 */
import type { PageSession } from "../sync/session";
import type { CaretWindow } from "./caret-window";

/** Deferred input is neither shown nor stored, so it does not wait for a peer that hangs. */
const TIMEOUT_MILLIS = 5000;
const BLOCKED_MESSAGE =
  "Your input waits for the table command, and appears once Keel answers. Keep this tab open.";

interface Input {
  run(): unknown;
  /** It goes to another cell, so it waits for a table command without a timeout. */
  changesCell?: boolean;
}

export class DeferredInput {
  /** Whether the open composition follows deferred input. It changes only the view until it ends. */
  isComposing = false;
  private readonly inputs: Input[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** Set from a timeout until nothing is pending. */
  private hasTimedOut = false;
  private isRunning = false;

  constructor(
    private readonly session: PageSession,
    private readonly caretWindow: CaretWindow,
    private readonly showWarning: (message: string) => void,
  ) {
    addEventListener("pagehide", () => this.runAll());
    addEventListener("beforeunload", (event) => {
      if (this.inputs.some((input) => this.needsTableResult(input))) event.preventDefault();
    });
  }

  /** Whether the next input would select a value that the pending table command displaces. */
  get isBlockedByTable(): boolean {
    return this.needsTableResult(this.inputs[0]);
  }

  /** Returns false if `input` need not wait; the caller then runs it. */
  deferInput(run: () => unknown, changesCell = false): boolean {
    const input = { run, changesCell };
    if (!this.isRunning) this.caretWindow.loadIfDetached();
    if (this.isRunning || !(this.mustWait || this.needsTableResult(input))) return false;
    this.inputs.push(input);
    this.startTimer();
    this.warnIfBlocked();
    return true;
  }

  /** Runs `input`, which could not act yet, again before all later input. */
  repeatInput(input: () => unknown): void {
    this.inputs.unshift({ run: input });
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

  /** Runs all input that is not blocked on the text as it is shown. */
  runAll(): void {
    this.runWhile(() => true);
  }

  private get mustWait(): boolean {
    return this.isBlocked || (this.isPending && !this.isStalled);
  }

  private get isBlocked(): boolean {
    return this.isComposing || this.isBlockedByTable;
  }

  private get isStalled(): boolean {
    return this.session.stallReason !== undefined || this.hasTimedOut;
  }

  private needsTableResult(input: Input | undefined): boolean {
    return !!input?.changesCell && this.session.queue.intents.some(({ kind }) => kind === "table");
  }

  private warnIfBlocked(): void {
    if (this.isBlockedByTable && this.isStalled) this.showWarning(BLOCKED_MESSAGE);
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
      while (this.inputs.length > 0 && !this.isBlocked && canRun()) this.inputs.shift()!.run();
    } finally {
      this.isRunning = false;
    }
    if (this.inputs.length > 0) return this.warnIfBlocked();
    clearTimeout(this.timer);
    this.timer = undefined;
  }
}
