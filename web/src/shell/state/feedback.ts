import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import type { NodeLocation } from "../../api/types";
import type { Confirmation, Notice } from "../../common/page-contract";
import type { StateView } from "./viewer-route";
import { describeError } from "./wording";

const NOTICE_LIFETIME_MILLIS = 8000;
const ACTION_ERROR_KEY = "action-error";

export type DialogRequest =
  | { kind: "help" }
  | { kind: "name" }
  | {
      kind: "form";
      title: string;
      renderContent: (onDone: () => void) => ComponentChildren;
      /** Receives the value of the button that closed the dialog, or "". */
      onClose?: (value: string) => void;
    }
  | { kind: "holders"; edit: string; subject: string }
  | { kind: "export"; view: StateView }
  | { kind: "confirm"; confirmation: Confirmation; resolve: (isConfirmed: boolean) => void }
  | {
      kind: "pick";
      title: string;
      sectionsOnly: boolean;
      resolve: (node: NodeLocation | null) => void;
    };

/** The open notices and dialogs. */
export class Feedback {
  readonly notices = signal<readonly Notice[]>([]);
  /** The first is shown. */
  readonly dialogs = signal<readonly DialogRequest[]>([]);

  showNotice(notice: Notice): () => void {
    const others = this.notices.value.filter(({ key }) => key === undefined || key !== notice.key);
    this.notices.value = [...others, notice];
    const close = () => this.closeNotice(notice);
    if (!notice.isPersistent) setTimeout(close, NOTICE_LIFETIME_MILLIS);
    return close;
  }

  closeNotice(notice: Notice): void {
    this.notices.value = this.notices.value.filter((other) => other !== notice);
  }

  /** Call it when the retry of a failed action has succeeded. */
  closeActionError(): void {
    this.notices.value = this.notices.value.filter(({ key }) => key !== ACTION_ERROR_KEY);
  }

  /** Runs a user's action, and shows its failure as a notice. */
  runAction(action: () => unknown): void {
    (async () => await action())().catch((error: unknown) =>
      this.showNotice({ message: describeError(error), tone: "error", key: ACTION_ERROR_KEY }),
    );
  }

  openDialog(request: DialogRequest): void {
    this.dialogs.value = [...this.dialogs.value, request];
  }

  closeDialog(request: DialogRequest): void {
    this.dialogs.value = this.dialogs.value.filter((other) => other !== request);
  }

  requestConfirmation(confirmation: Confirmation): Promise<boolean> {
    return new Promise((resolve) => this.openDialog({ kind: "confirm", confirmation, resolve }));
  }

  pickNode(title: string, sectionsOnly: boolean): Promise<NodeLocation | null> {
    return new Promise((resolve) =>
      this.openDialog({ kind: "pick", title, sectionsOnly, resolve }),
    );
  }
}
