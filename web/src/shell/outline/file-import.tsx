/** Imports the files that are dropped on the outline. */
import { ApiError, createRandomKey } from "../../api/client";
import { retryUntilAnswered } from "../../api/scheduling";
import type { NodeId, OutlineRow } from "../../api/types";
import type { Feedback } from "../state/feedback";
import { formatCount } from "../state/wording";
import { findDestination } from "./destination";
import type { DropPosition, OutlineEditor } from "./editor";

/** The peer's limit for a request body. */
const MAX_FILE_BYTES = 16 << 20;

type Decision = "accept" | "reject";

interface ImportReply {
  edit: string;
  node: NodeId;
  createdCount: number;
  warnings: string[];
}

/** Adds `files` in their order, each as one edit, and stops at one that fails or is cancelled. */
export async function importFiles(
  editor: OutlineEditor,
  files: File[],
  target: OutlineRow,
  position: DropPosition,
): Promise<void> {
  const { workspace } = editor.model;
  const { feedback } = workspace;
  const isInside = position === "inside";
  const parent = isInside
    ? await retryUntilAnswered(() =>
        findDestination(workspace.api, { type: "section", isSection: true }, target),
      )
    : (await editor.readParent(target)).id;
  let after = position === "after" ? target.id : undefined;
  const before = position === "before" ? target.id : undefined;
  for (const [index, file] of files.entries()) {
    const closeNotice = feedback.showNotice({
      message: `Importing ${file.name}…`,
      key: "import",
      isPersistent: true,
    });
    const reply = await importFile(editor, file, { parent, after, before })
      .catch((error: unknown) => {
        if (!(error instanceof ApiError)) throw error;
        const skipped = files.slice(index + 1).map(({ name }) => `${name} was not tried.`);
        showReport(feedback, `${file.name} was not imported`, [
          ...error.message.split("\n"),
          ...skipped,
        ]);
      })
      .finally(closeNotice);
    if (!reply) return;
    after &&= reply.node;
    const message = `Imported ${file.name}: ${formatCount(reply.createdCount, "item")}.`;
    feedback.showNotice({ message, key: "import" });
    if (reply.warnings.length > 0) {
      showReport(feedback, `Imported ${file.name}, with these differences`, reply.warnings);
    }
    await editor.model.selectNode(reply.node);
  }
}

/** Returns undefined if the user cancels. */
async function importFile(
  editor: OutlineEditor,
  file: File,
  position: { parent: NodeId; after?: NodeId; before?: NodeId },
): Promise<ImportReply | undefined> {
  const { workspace } = editor.model;
  const content = await readFile(file);
  const headers = { "idempotency-key": createRandomKey() };
  const sendFile = (trackedChanges?: Decision) =>
    workspace.trackEdit(({ author, personalToken }) => {
      const query = { ...position, name: file.name, author, trackedChanges };
      const options = { query, content, headers, personalToken };
      return workspace.api.requestJson<ImportReply>("POST", "/import/file", options);
    });
  try {
    return await sendFile();
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "tracked_changes")) throw error;
    const decision = await askForDecision(workspace.feedback, error.message);
    return decision && sendFile(decision);
  }
}

/** Copies the content, since a request with an unreadable file would be retried without end. */
async function readFile(file: File): Promise<Blob> {
  if (file.size > MAX_FILE_BYTES) {
    const message = `It is larger than ${MAX_FILE_BYTES >> 20} MiB. Use the command “keel import”.`;
    throw new ApiError(413, "too_large", message);
  }
  try {
    return new Blob([await file.arrayBuffer()]);
  } catch {
    const message = "It cannot be read. To import a directory, drop a ZIP archive of it.";
    throw new ApiError(400, "bad_request", message);
  }
}

function askForDecision(feedback: Feedback, summary: string): Promise<Decision | undefined> {
  return new Promise((resolve) =>
    feedback.openDialog({
      kind: "form",
      title: "Accept the tracked changes?",
      onClose: (value) => resolve(value === "accept" || value === "reject" ? value : undefined),
      renderContent: () => (
        <>
          <p>{summary}.</p>
          <p>To decide on each one, cancel and review them in Word.</p>
          <footer>
            <button class="button" value="">
              Cancel
            </button>
            <button class="button" value="reject">
              Reject all
            </button>
            <button class="button" value="accept">
              Accept all
            </button>
          </footer>
        </>
      ),
    }),
  );
}

function showReport(feedback: Feedback, title: string, lines: string[]): void {
  feedback.openDialog({
    kind: "form",
    title,
    renderContent: () => (
      <>
        <ul class="import-report" tabIndex={0}>
          {lines.map((line, index) => (
            <li key={index}>{line}</li>
          ))}
        </ul>
        <footer>
          <button class="button primary">Close</button>
        </footer>
      </>
    ),
  });
}
