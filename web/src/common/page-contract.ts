/** The interface between the shell (src/shell) and the section editor (src/page). */
import type { ApiClient } from "../api/client";
import type { EventStream } from "../api/events";
import type { Change } from "../api/review-types";
import type { NewNode, NodeId, PeerStatus, TextMatch } from "../api/types";
import type { Deletion, DeletionSize } from "./deletion-size";

/** The peer keeps what an undo needs for two days, in its data directory. */
export const LOST_UNDO_MESSAGE =
  "Nothing was changed: Undo and Redo cannot reach that step, because Keel on this computer no " +
  "longer has it. The History panel can restore earlier versions.";

export const SKIPPED_UNDO_NOTICE: Notice = {
  message:
    "That step was left as it is where someone has changed it since, or where it is part of a " +
    "conflict. Choose a side of a conflict instead; the History panel can restore earlier versions.",
  tone: "warning",
  key: "page",
};

/** Returns the value of a conflict's side, with its paragraph breaks visible. */
export const formatSide = (value: string) => value.replaceAll("\u2029", " ¶ ");

export interface SaveState {
  /** Local changes that the peer has not yet confirmed as durable. Zero is shown as "Saved". */
  unsavedCount: number;
  /** Why saving is stalled, in the user's words. */
  error?: string;
}

/** A caret or selection: UTF-16 offsets in the text of `node`. */
export interface Cursor {
  node: NodeId;
  anchor: number;
  head: number;
}

/** Another open editor, on any peer. */
export interface Collaborator {
  session: string;
  name: string;
  /** A CSS colour on which white text is legible. */
  color: string;
  section: NodeId | null;
  cursor: Cursor | null;
}

/** A change to mark in the page; `label` says what happened. */
export interface Highlight extends Change {
  label: string;
}

export interface Notice {
  message: string;
  tone?: "info" | "warning" | "error";
  /** A notice closes after its action has run. */
  action?: { label: string; run: () => void | Promise<void> };
  /** A notice replaces the open one with the same key. */
  key?: string;
  /** Stays until it is closed. Other notices close after a few seconds. */
  isPersistent?: boolean;
}

export interface Confirmation {
  title: string;
  message: string;
  confirmLabel: string;
}

/** What the shell provides to the page. */
export interface PageHost {
  readonly api: ApiClient;
  readonly events: EventStream;
  readonly device: Pick<PeerStatus, "manualId" | "deviceId">;
  getAuthor(): string;
  /** Opens the section that holds `node`, as a click on a link does. */
  navigateTo(node: NodeId): void;
  /** Counts `command`, which will make an edit, as unsaved until it ends. */
  trackCommand<Value>(command: Promise<Value>): Promise<Value>;
  reportSavedEdit(edit: string): void;
  reportSaveState(state: SaveState): void;
  /** May be called for every selection change; the shell limits the rate. */
  reportCursor(cursor: Cursor | null): void;
  /** Returns the function that closes the notice. */
  showNotice(notice: Notice): () => void;
  requestConfirmation(confirmation: Confirmation): Promise<boolean>;
  /** Returns the version that the peer has announced to this tab, if any. It covers unloaded nodes. */
  getAnnouncedVersion(): string | undefined;
  /** Returns the size of the selection if it may be deleted. If it is large, asks the user. */
  confirmDeletion(deletion: Deletion): Promise<DeletionSize | undefined>;
  /** Shows a conflict in the review panel. */
  showConflict(conflictId: string): void;
  showHistory(node: NodeId): void;
  /** Lets the user search for a node, such as the target of a cross-reference. */
  pickNode(title: string): Promise<{ id: NodeId; number: string; title: string } | null>;
}

/** What the page provides to the shell. One page lives as long as the tab. */
export interface Page {
  /**
   * Shows `section`, which may be the root or a deleted node, and resolves once it is rendered.
   * Keyboard focus stays where it is. A later call supersedes an unfinished one. A call for the
   * section that is already shown changes nothing.
   */
  openSection(section: NodeId): Promise<void>;
  /** Scrolls to `node`, or marks `matches` in its text; with `takeFocus`, puts the caret there. */
  revealNode(node: NodeId, takeFocus: boolean, matches?: TextMatch[]): void;
  /**
   * Saves a title through the page's queue, which survives a reload. Resolves with the edit, or
   * with undefined if the peer refused it.
   */
  renameNode(node: NodeId, label: string, previous?: string): Promise<string | undefined>;
  /** Likewise saves a new subtree. Until then, its temporary `id` is valid in both methods. */
  insertNode(
    parent: NodeId,
    after: NodeId | undefined,
    node: NewNode,
    baseVersion: string,
  ): { id: NodeId; saved: Promise<{ edit: string; id: NodeId } | undefined> };
  /**
   * Makes the `edit` that the shell has just requested the next step to undo. Its undo waits for
   * `edit`, which resolves with undefined if the peer refuses the request.
   */
  addUndoStep(edit: Promise<string | undefined>): void;
  /** Refuses an undo while `command` is the user's last action, and has not requested its edit. */
  addWaitingCommand(command: Promise<unknown>): void;
  /**
   * Shows a notice if there is no step to revert. A caller that has waited for the earlier commands
   * passes the `changeCount` from before that wait, so that no later typing is reverted.
   */
  revertStep(direction: "undo" | "redo", changeCount?: number): void;
  /** Returns the present selection once the peer has its node. */
  getSavedCursor(): Promise<Cursor | null>;
  /** Resolves once the peer has answered all changes that are queued now. */
  waitUntilSaved(): Promise<void>;
  /** Increases with each change that the user makes in the text. */
  readonly changeCount: number;
  /** The section that is shown, or that the page is opening by itself. */
  readonly requestedSection: NodeId;
  /** Returns what the user has typed that the peer has not confirmed. */
  getUnsavedText(): string;
  /** Returns whether the selection reaches from one paragraph, step or cell into another. */
  hasMultipleBlocksSelected(): boolean;
  /** Moves keyboard focus to the caret. */
  focusEditor(): void;
  /** The automatic number of the open section, such as "2.4"; called again when it changes. */
  setSectionNumber(number: string): void;
  setEditable(isEditable: boolean): void;
  setCollaborators(collaborators: readonly Collaborator[]): void;
  setHighlights(highlights: readonly Highlight[]): void;
}

/** `container` is an empty block of fixed size; the page adds its toolbar and scrolls inside it. */
export type MountPage = (container: HTMLElement, host: PageHost) => Page;
