/** Tells the shell what is unsaved or was refused, and adopts the queues of closed tabs. */
import type { ApiError } from "../../api/client";
import { LOST_UNDO_MESSAGE, type PageHost } from "../../common/page-contract";
import { retryUntilAnswered, sleep } from "../../api/scheduling";
import { waitForTypingPause } from "../../api/typing";
import { createLocalId, getTypedText, type Intent } from "./intents";
import type { PageSession } from "./session";
import { watchClosedQueues } from "./tab-queues";

const LINK_TIMEOUT_MILLIS = 5000;
const STATUS_INTERVAL_MILLIS = 400;

export class SaveReporter {
  /** The queues of closed tabs that wait for the peer's catch-up. */
  private waitingQueueCount = 0;
  /** Keys that were typed before the page learned of a lost role are refused one after another. */
  private roleRefusal:
    { text: string; personalToken?: string; closeNotice: () => void } | undefined;

  constructor(
    private readonly host: PageHost,
    private readonly session: PageSession,
    private readonly countDeferredInputs: () => number,
  ) {
    addEventListener("beforeunload", (event) => {
      if (!session.queue.isStored) event.preventDefault();
    });
  }

  /** The tab shows and sends their intents as its own, so that nobody types them again. */
  adoptClosedQueues(): void {
    watchClosedQueues(this.host.device, async (key, isFromOtherDevice) => {
      if (isFromOtherDevice) {
        this.waitingQueueCount++;
        this.showState();
        await this.waitForCatchUp();
        this.waitingQueueCount--;
      }
      // Only the closed tab knew the saved edits that an unsent undo names.
      const isLost = (intent: Intent) =>
        intent.kind === "undo" && !intent.batch && !intent.isGroupQueued;
      const lostUndos = this.session.adoptQueue(key).filter(isLost);
      // An undo of only the queued rest of its step would turn a typed "1250" into "12".
      for (const undo of lostUndos) Object.assign(undo, { undoneGroup: createLocalId() });
      if (lostUndos.length > 0) {
        const message = "An undo in a tab that was closed did not take effect. Check that section.";
        this.host.showNotice({ message, tone: "warning", isPersistent: true });
      }
      this.reportState();
    });
  }

  /** A restored backup lacks the latest text that a queue refers to, until another peer sends it. */
  private async waitForCatchUp(): Promise<void> {
    const endMillis = performance.now() + LINK_TIMEOUT_MILLIS;
    // A new link reports its backlog a moment after it opens, so one idle status proves nothing.
    for (let idleCount = 0; idleCount < 2; await sleep(STATUS_INTERVAL_MILLIS)) {
      const status = await retryUntilAnswered(() => this.host.api.getStatus());
      const isIdle =
        status.connectedPeerCount > 0 ? !status.catchingUp : performance.now() > endMillis;
      idleCount = isIdle ? idleCount + 1 : 0;
    }
  }

  /** "Saved" is shown only when typing pauses, so that the indicator does not flicker. */
  reportState(): void {
    if (this.session.queue.intents.length + this.countDeferredInputs() > 0) this.showState();
    else void waitForTypingPause().then(() => this.showState());
  }

  getUnsavedText(): string {
    return joinTypedText(this.session.queue.intents);
  }

  private showState(): void {
    const { queue, stallReason } = this.session;
    const unsavedCount = queue.intents.length + this.waitingQueueCount + this.countDeferredInputs();
    this.host.reportSaveState({ unsavedCount, error: unsavedCount > 0 ? stallReason : undefined });
  }

  /** Refused text stays in a notice until the user closes it. */
  reportRefusal(intents: Intent[], error: ApiError): void {
    const { personalToken } = intents[0]!;
    const earlier =
      error.isRoleRefusal && this.roleRefusal?.personalToken === personalToken
        ? this.roleRefusal
        : undefined;
    const text = (earlier?.text ?? "") + joinTypedText(intents);
    const reason = describeRefusal(intents[0]!, error);
    if (!text) {
      const isPersistent = reason === LOST_UNDO_MESSAGE || error.code === "expired";
      this.host.showNotice({ message: reason, tone: "warning", key: "page", isPersistent });
      return;
    }
    earlier?.closeNotice();
    const closeNotice = this.host.showNotice({
      message: `${reason} Your text: “${text.length > 300 ? `${text.slice(0, 300)}…` : text}”`,
      tone: "error",
      isPersistent: true,
      action: { label: "Copy the text", run: () => navigator.clipboard.writeText(text) },
    });
    this.roleRefusal = error.isRoleRefusal ? { text, personalToken, closeNotice } : undefined;
  }
}

function joinTypedText(intents: Intent[]): string {
  const typed = intents.filter(getTypedText);
  return typed
    .map((intent, index) => {
      const previous = typed[index - 1];
      const continues =
        intent.kind === "splice" &&
        previous?.kind === "splice" &&
        intent.anchor.left.at(-1)?.source === previous.source;
      return (previous && !continues ? "\n" : "") + getTypedText(intent);
    })
    .join("");
}

function describeRefusal(intent: Intent, { code, message }: ApiError): string {
  if (code === "sign_in_required") return "That was not saved: sign in to edit.";
  if (code === "role_required") return `That was not saved: ${message}.`;
  if (code === "expired") {
    return "A change from over a day ago was never confirmed. Check whether the page has it.";
  }
  if (intent.kind === "undo" && code === "unknown_edit") return LOST_UNDO_MESSAGE;
  if (intent.kind === "table" && code === "unknown_node") return "That row or column is gone.";
  if (intent.kind === "table" && code === "bad_range") {
    return "The table has changed meanwhile, so that command was not applied.";
  }
  if (code === "shared_rows") {
    return `That command was not applied: ${message}.`;
  }
  if (intent.kind === "table" && intent.command.command === "setSpans") {
    return "A cell can only be merged with empty cells that are not merged themselves.";
  }
  if (
    intent.kind === "table" &&
    intent.command.command === "moveColumn" &&
    code === "bad_request"
  ) {
    return "That move would change a merged cell. Move the merged cell itself, or split it first.";
  }
  if (intent.kind === "joinText" && (code === "bad_range" || code === "not_live")) {
    return "Someone rearranged those paragraphs meanwhile, so they were not joined.";
  }
  if (code === "cycle")
    return "Someone moved that content meanwhile, so your move was not applied.";
  return `A change could not be saved: ${message}`;
}
