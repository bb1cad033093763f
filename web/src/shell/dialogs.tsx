import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import type { NodeLocation } from "../api/types";
import { HolderList } from "./people/devices";
import type { DialogRequest } from "./state/feedback";
import { OUTLINE_COMMANDS } from "./outline/commands";
import { preferences } from "./state/preferences";
import { ExportForm } from "./publish/export-form";
import { Search } from "./widgets/search";
import { Icon, IconButton } from "./widgets/icon";
import type { Workspace } from "./state/workspace";

const GENERAL_SHORTCUTS = [
  ["Search the manual", "Ctrl+K"],
  ["Print the section", "Ctrl+P"],
  ["Next area of the window", "F6"],
  ["Conflicts", "Alt+1"],
  ["Changes by others", "Alt+2"],
  ["Memory area", "Alt+3"],
  ["History", "Alt+4"],
  ["People and computers", "Alt+5"],
  ["Edits by everyone", "Alt+6"],
  ["Find and replace", "Alt+7"],
  ["Releases", "Alt+8"],
  ["Comments", "Alt+9"],
  ["Approval", "Alt+0"],
  ["This help", "Ctrl+/"],
];

const PAGE_SHORTCUTS = [
  ["Bold", "Ctrl+B"],
  ["Italic", "Ctrl+I"],
  ["Undo your own change", "Ctrl+Z"],
  ["Redo", "Ctrl+Y"],
  ["Paragraph after this block", "Ctrl+Enter"],
  ["Move the block", "Alt+Up or Down"],
  ["Next cell, or substep", "Tab"],
  ["Cross-reference", "Ctrl+Shift+L"],
  ["Go to the toolbar", "Escape"],
];

const OUTLINE_SHORTCUTS = [
  ["Open and edit", "Enter"],
  ["Show all commands", "Shift+F10"],
  ...OUTLINE_COMMANDS.flatMap(({ label, shortcut }) => (shortcut ? [[label, shortcut]] : [])),
];

interface ModalProps {
  title: string;
  isWide?: boolean;
  /** Receives the value of the button that closed the dialog, or "" after Escape. */
  onClose: (returnValue: string) => void;
  children: ComponentChildren;
}

/** A native dialog, which confines focus and returns it when it closes. */
function Modal({ title, isWide, onClose, children }: ModalProps) {
  const reference = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => reference.current!.showModal(), []);
  return (
    <dialog
      ref={reference}
      class={isWide ? "dialog wide" : "dialog"}
      aria-label={title}
      onClose={(event) => onClose(event.currentTarget.returnValue)}
    >
      <form method="dialog">
        <h2>{title}</h2>
        {children}
      </form>
    </dialog>
  );
}

function closeModal(): void {
  document.querySelector<HTMLDialogElement>("dialog.dialog")?.close();
}

function ShortcutList({ title, shortcuts }: { title: string; shortcuts: string[][] }) {
  return (
    <>
      <h3>{title}</h3>
      <dl>
        {shortcuts.map(([label, shortcut]) => (
          <div>
            <dt>{label}</dt>
            <dd>
              <kbd>{shortcut}</kbd>
            </dd>
          </div>
        ))}
      </dl>
    </>
  );
}

function Dialog({ workspace, request }: { workspace: Workspace; request: DialogRequest }) {
  const close = () => workspace.feedback.closeDialog(request);
  // A request can end after Escape has closed its form, when another dialog is shown.
  const onDone = () => workspace.feedback.dialogs.value[0] === request && closeModal();
  const nameField = useRef<HTMLInputElement>(null);
  const picked = useRef<NodeLocation | null>(null);
  switch (request.kind) {
    case "name":
      return (
        <Modal
          title="What is your name?"
          onClose={(value) => {
            if (value) preferences.name.value = nameField.current!.value.trim();
            close();
          }}
        >
          <p>Colleagues see it beside your edits and in the section where you are working.</p>
          <input
            ref={nameField}
            class="text-field"
            aria-label="Your name"
            defaultValue={preferences.name.value}
            maxLength={80}
            pattern=".*\S.*"
            required
          />
          <footer>
            <button class="button primary" value="save">
              Continue
            </button>
          </footer>
        </Modal>
      );
    case "confirm":
      return (
        <Modal
          title={request.confirmation.title}
          onClose={(value) => {
            close();
            request.resolve(value === "confirm");
          }}
        >
          <p>{request.confirmation.message}</p>
          <footer>
            <button class="button" value="">
              Cancel
            </button>
            <button class="button primary" value="confirm">
              {request.confirmation.confirmLabel}
            </button>
          </footer>
        </Modal>
      );
    case "form":
      return (
        <Modal
          title={request.title}
          onClose={(value) => {
            close();
            request.onClose?.(value);
          }}
        >
          {request.renderContent(onDone)}
        </Modal>
      );
    case "export":
      return (
        <Modal title="Print or export" onClose={close}>
          <ExportForm workspace={workspace} view={request.view} onDone={onDone} />
        </Modal>
      );
    case "pick":
      return (
        <Modal
          title={request.title}
          isWide
          onClose={() => {
            close();
            request.resolve(picked.current);
          }}
        >
          <Search
            workspace={workspace}
            label="Type a title, or paste a link"
            isInline
            sectionsOnly={request.sectionsOnly}
            onSelect={(node) => {
              picked.current = node;
              closeModal();
            }}
          />
          <footer>
            <button class="button">Cancel</button>
          </footer>
        </Modal>
      );
    case "holders":
      return (
        <Modal title="Who has it?" onClose={close}>
          <p>{request.subject}</p>
          <HolderList workspace={workspace} edit={request.edit} />
          <footer>
            <button class="button primary" autofocus>
              Close
            </button>
          </footer>
        </Modal>
      );
    case "help":
      return (
        <Modal title="Keyboard shortcuts" isWide onClose={close}>
          <div class="shortcut-columns">
            <div>
              <ShortcutList title="Anywhere" shortcuts={GENERAL_SHORTCUTS} />
              <ShortcutList title="On the page" shortcuts={PAGE_SHORTCUTS} />
            </div>
            <div>
              <ShortcutList title="In the outline" shortcuts={OUTLINE_SHORTCUTS} />
            </div>
          </div>
          <footer>
            <button class="button primary" autofocus>
              Close
            </button>
          </footer>
        </Modal>
      );
  }
}

export function Dialogs({ workspace }: { workspace: Workspace }) {
  const [request] = workspace.feedback.dialogs.value;
  return request ? <Dialog key={request} workspace={workspace} request={request} /> : null;
}

export function Notices({ workspace: { feedback } }: { workspace: Workspace }) {
  return (
    <div id="notices" class="notices" data-testid="notices" role="log" aria-label="Notices">
      {feedback.notices.value.map((notice) => (
        <div key={notice} class={`notice ${notice.tone ?? "info"}`}>
          {(notice.tone ?? "info") !== "info" && <Icon name="warning" />}
          <span>{notice.message}</span>
          {notice.action && (
            <button
              class="button"
              onClick={() =>
                feedback.runAction(async () => {
                  await notice.action!.run();
                  feedback.closeNotice(notice);
                })
              }
            >
              {notice.action.label}
            </button>
          )}
          <IconButton
            icon="close"
            label="Close the notice"
            onClick={() => feedback.closeNotice(notice)}
          />
        </div>
      ))}
    </div>
  );
}
