import { signal } from "@preact/signals";
import { useState } from "preact/hooks";
import { createRandomKey } from "../../api/client";
import type { CommentThread, Listing, Message } from "../../api/control-types";
import type { EditEvent, EditReply } from "../../api/types";
import { formatMarkedText } from "../../page/model/marked-text";
import { sliceMarks } from "../../page/sync/preview";
import { RequestForm } from "../people/request-form";
import { TextDiff } from "../review/change-list";
import { useQuery } from "../state/use-query";
import { formatOrigin, formatTitle } from "../state/wording";
import type { SaveRequest, Workspace } from "../state/workspace";
import { Icon } from "../widgets/icon";
import { ActionButton, EmptyState, PAGE_SIZE, Pager, QueryStatus } from "../widgets/parts";

const SCOPES = {
  section: "In this section",
  mine: "That concern me",
  manual: "In the whole manual",
};
type Scope = keyof typeof SCOPES;

/** All attempts have one idempotency key, and follow what the page has queued if `followsTyping`. */
function createPostRequest(
  workspace: Workspace,
  path: string,
  fields: object,
  followsTyping = false,
): SaveRequest<EditReply> {
  const headers = { "idempotency-key": createRandomKey() };
  const saved = followsTyping ? workspace.page?.waitUntilSaved() : undefined;
  return async ({ author, personalToken }) => {
    await saved;
    const body = { ...fields, author };
    return workspace.api.requestJson<EditReply>("POST", path, { body, headers, personalToken });
  };
}

function postEdit(
  workspace: Workspace,
  path: string,
  fields: { text?: string; [name: string]: unknown },
): Promise<EditReply> {
  return workspace.trackSave(createPostRequest(workspace, path, fields), fields.text);
}

export function TextArea(props: { label: string; name: string; isRequired?: boolean }) {
  return (
    <label>
      <span>{props.label}</span>
      <textarea class="text-field prose" name={props.name} rows={3} required={props.isRequired} />
    </label>
  );
}

function ReplacementField({ quote }: { quote: string }) {
  const [isProposed, setProposed] = useState(false);
  const field = {
    class: "text-field",
    "aria-label": "Replacement",
    name: "replacement",
    defaultValue: quote,
  };
  return (
    <>
      <label class="role-choice">
        <input
          type="checkbox"
          name="isProposed"
          onChange={({ currentTarget }) => setProposed(currentTarget.checked)}
        />
        Propose other words
      </label>
      {/* An input strips the line breaks from its value. */}
      {isProposed &&
        (/[\r\n]/.test(quote) ? <textarea {...field} rows={3} /> : <input {...field} />)}
    </>
  );
}

/** Comments on the selected text, else on the block with the caret, else on the open section. */
async function openCommentDialog(workspace: Workspace): Promise<void> {
  if (workspace.page?.hasMultipleBlocksSelected()) {
    const message = "A comment is about one paragraph, step or cell. Select text in only one.";
    return void workspace.feedback.showNotice({ message, tone: "warning", key: "comment" });
  }
  const cursor = await workspace.page?.getSavedCursor();
  const node = await workspace.api.getNode(
    cursor?.node ?? workspace.navigation.sectionId.value ?? "root",
  );
  const from = cursor ? Math.min(cursor.anchor, cursor.head) : 0;
  const quote = cursor ? node.text.slice(from, Math.max(cursor.anchor, cursor.head)) : "";
  const marks = sliceMarks(node.marks ?? [], from, from + quote.length);
  workspace.feedback.openDialog({
    kind: "form",
    title: "New comment",
    renderContent: (onDone) => (
      <RequestForm
        feedback={workspace.feedback}
        submitLabel="Add comment"
        onCancel={onDone}
        onSubmit={async (getField) => {
          await postEdit(workspace, `/nodes/${node.id}/comments`, {
            text: getField("text"),
            revision: node.revision,
            ...(quote && { quote, from }),
            ...(getField("isProposed") && { replacement: getField("replacement") }),
          });
          onDone();
        }}
      >
        <blockquote class="comment-quote">
          {formatMarkedText({ text: quote, marks }) || node.label || formatMarkedText(node)}
        </blockquote>
        <TextArea
          label="Comment (with @Name, it is listed as concerning that person)"
          name="text"
          isRequired
        />
        {quote && <ReplacementField quote={quote} />}
      </RequestForm>
    ),
  });
}

export function MessageView({ message }: { message: Message }) {
  return (
    <div class="message">
      <div class="detail">{formatOrigin(message)}</div>
      <p>{message.text}</p>
    </div>
  );
}

interface ReplyDraft {
  author: string;
  thread: CommentThread;
  text: string;
}

/** The unsent replies of this tab. They outlive their forms, which a remote edit can remove. */
const replyDrafts = signal<readonly ReplyDraft[]>([]);

function listOwnDrafts(workspace: Workspace): ReplyDraft[] {
  return replyDrafts.value.filter(({ author }) => author === workspace.account.name.value);
}

function ReplyForm({ workspace, thread }: { workspace: Workspace; thread: CommentThread }) {
  const author = workspace.account.name.value;
  const text = listOwnDrafts(workspace).find((each) => each.thread.id === thread.id)?.text ?? "";
  function setText(text: string) {
    const others = replyDrafts.value.filter(
      (each) => each.author !== author || each.thread.id !== thread.id,
    );
    replyDrafts.value = text ? [...others, { author, thread, text }] : others;
  }
  const [isBusy, setBusy] = useState(false);
  function handleSubmit(event: Event) {
    event.preventDefault();
    setBusy(true);
    workspace.feedback.runAction(() =>
      postEdit(workspace, `/comments/${thread.id}/replies`, { text })
        .then(() => setText(""))
        .finally(() => setBusy(false)),
    );
  }
  return (
    <form class="reply-form" onSubmit={handleSubmit}>
      <input
        class="text-field"
        aria-label="Reply"
        placeholder={thread.resolution ? "Reply and reopen" : "Reply"}
        value={text}
        readOnly={isBusy}
        required
        onInput={({ currentTarget }) => setText(currentTarget.value)}
      />
      <button class="button" disabled={isBusy}>
        Send
      </button>
    </form>
  );
}

/** A replacement is plain text. Only the unchanged words at its two ends keep their marks. */
function QuoteView({
  thread: { quote, printedQuote = quote, replacement },
}: {
  thread: CommentThread;
}) {
  if (replacement === undefined) return <>{printedQuote}</>;
  const [words, printedWords] = [quote.split(" "), printedQuote.split(" ")];
  if (words.length !== printedWords.length) {
    return (
      <>
        <div>{printedQuote}</div>
        <TextDiff before={quote} after={replacement} />
      </>
    );
  }
  // As the peer does, this leaves at least one word of each text between the two ends.
  const after = replacement.split(" ");
  const maxKeptCount = Math.min(words.length, after.length) - 1;
  let prefixCount = 0;
  for (; prefixCount < maxKeptCount && after[prefixCount] === words[prefixCount]; prefixCount++) {
    after[prefixCount] = printedWords[prefixCount]!;
  }
  for (let count = 1; prefixCount + count <= maxKeptCount; count++) {
    if (after.at(-count) !== words.at(-count)) break;
    after[after.length - count] = printedWords.at(-count)!;
  }
  return <TextDiff before={printedQuote} after={after.join(" ")} />;
}

/** Without `isListed`, `thread` is as it was when its unsent reply was typed. */
function ThreadCard(props: { workspace: Workspace; thread: CommentThread; isListed: boolean }) {
  const { workspace, thread, isListed } = props;
  const { location, quote, from, to, resolution } = thread;
  const seen = thread.messages.map(({ id }) => id);
  const applyProposal = () =>
    workspace.trackEdit(
      createPostRequest(workspace, `/comments/${thread.id}/application`, { seen }, true),
    );
  return (
    <article class="card" aria-label={`Comment: ${thread.messages[0]!.text}`}>
      <button
        class="link"
        onClick={() =>
          workspace.navigation.navigateTo(location.id, false, from < to ? [[from, to]] : undefined)
        }
      >
        {formatTitle(location)}
      </button>
      {quote && (
        <blockquote class="comment-quote change-list">
          <QuoteView thread={thread} />
        </blockquote>
      )}
      {(location.state === "deleted" || (quote && from === to)) && (
        <span class="badge warning">its text was deleted or replaced</span>
      )}
      {thread.messages.map((message) => (
        <MessageView key={message.id} message={message} />
      ))}
      {resolution && <p class="detail">Resolved by {formatOrigin(resolution)}</p>}
      {!resolution && thread.isApplicable === false && (
        <p class="detail">The paragraph has changed since this proposal.</p>
      )}
      {!isListed && (
        <p class="detail">This thread is no longer in this list. Your reply is not sent yet.</p>
      )}
      {workspace.account.canComment.value && (
        <>
          <ReplyForm workspace={workspace} thread={thread} />
          {!resolution && isListed && (
            <div class="card-actions">
              {thread.isApplicable && workspace.account.canEdit.value && (
                <ActionButton workspace={workspace} action={applyProposal} isPrimary>
                  Apply
                </ActionButton>
              )}
              <ActionButton
                workspace={workspace}
                action={() => postEdit(workspace, `/comments/${thread.id}/resolution`, { seen })}
              >
                Resolve
              </ActionButton>
            </div>
          )}
        </>
      )}
    </article>
  );
}

/** An edit of annotations changes no node, so typing elsewhere causes no request. */
export function isAnnotationEvent(_: unknown, event?: EditEvent): boolean {
  return !event || event.changes.length === 0;
}

export function CommentList({ workspace }: { workspace: Workspace }) {
  const [scope, setScope] = useState<Scope>("section");
  const [showsResolved, setShowsResolved] = useState(false);
  const [cursors, setCursors] = useState<string[]>([]);
  const section = workspace.navigation.sectionId.value ?? "root";
  const query = {
    status: showsResolved ? "all" : "open",
    limit: PAGE_SIZE,
    cursor: cursors.at(-1),
    ...(scope === "section" && { node: section }),
    ...(scope === "mine" && { mine: true, reader: workspace.account.name.value }),
  };
  const result = useQuery(
    workspace,
    () => workspace.api.requestJson<Listing<CommentThread>>("GET", "/comments", { query }),
    [JSON.stringify(query)],
  );
  const canComment = workspace.account.canComment.value;
  const listed = result.value?.items ?? [];
  const unlisted = listOwnDrafts(workspace)
    .map(({ thread }) => thread)
    .filter((thread) => !listed.some(({ id }) => id === thread.id));
  return (
    <>
      <div class="card-actions">
        <button
          class="button primary"
          disabled={!canComment}
          onClick={() => workspace.feedback.runAction(() => openCommentDialog(workspace))}
        >
          {canComment ? "Comment on the selection" : "Sign in to comment"}
        </button>
        <select
          class="text-field"
          aria-label="Which comments"
          value={scope}
          onChange={({ currentTarget }) => {
            setScope(currentTarget.value as Scope);
            setCursors([]);
          }}
        >
          {Object.entries(SCOPES).map(([value, label]) => (
            <option value={value}>{label}</option>
          ))}
        </select>
      </div>
      <label class="check-field">
        <input
          type="checkbox"
          checked={showsResolved}
          onChange={() => setShowsResolved(!showsResolved)}
        />
        Show resolved comments
      </label>
      <QueryStatus result={result} />
      {result.value?.totalCount === 0 && (
        <EmptyState icon="comment" title="No comments here">
          Select some text, or click a paragraph, to comment on it.
        </EmptyState>
      )}
      {[...listed, ...unlisted].map((thread) => (
        <ThreadCard
          key={thread.id}
          workspace={workspace}
          thread={thread}
          isListed={listed.includes(thread)}
        />
      ))}
      <Pager
        cursors={cursors}
        next={result.value?.next}
        items={result.value?.items}
        onChange={setCursors}
      />
    </>
  );
}

/** Opens the panel, and counts the open threads of `section` and its subsections. */
export function CommentButton({ workspace, section }: { workspace: Workspace; section: string }) {
  const query = { node: section, limit: 1 };
  const { value } = useQuery(
    workspace,
    () => workspace.api.requestJson<Listing<CommentThread>>("GET", "/comments", { query }),
    [section],
    (listing, event) => listing.totalCount > 0 || isAnnotationEvent(listing, event),
  );
  return (
    <button
      class="button quiet"
      title="Comments (Alt+9)"
      aria-label="Comments"
      aria-pressed={workspace.panel.value === "comments"}
      onClick={() => workspace.togglePanel("comments")}
    >
      <Icon name="comment" />
      {!!value?.totalCount && <span class="badge accent">{value.totalCount}</span>}
    </button>
  );
}
