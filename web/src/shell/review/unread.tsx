import { useEffect, useState } from "preact/hooks";
import type { ConflictGroupPage, UnreadPage, UnreadSection } from "../../api/review-types";
import { preferences } from "../state/preferences";
import { formatPath } from "../widgets/search";
import { useQuery } from "../state/use-query";
import { formatCount, formatAuthor, formatNames, formatTime, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { ChangeList, describeChange } from "./change-list";
import {
  ActionButton,
  EmptyState,
  MissingEdits,
  NodeLink,
  Pager,
  QueryStatus,
} from "../widgets/parts";

const PAGE_NODE_LIMIT = 400;
const GAP_POLL_INTERVAL_MILLIS = 2000;

function loadChanges(
  { api, account }: Workspace,
  parameters: Record<string, string | number | undefined>,
): Promise<UnreadPage> {
  const query = { reader: account.name.value, ...parameters };
  return api.requestJson<UnreadPage>("GET", "/changes", { query });
}

function hasGap({ complete, items }: UnreadPage): boolean {
  return !complete || items.some(({ changes }) => changes.some(({ kind }) => kind === "unknown"));
}

/** Highlights the changes of the open section in the page, and returns them by section. */
function useHighlights(workspace: Workspace, page: UnreadPage | undefined): UnreadSection[] {
  const listing = page?.editCount ? page.listing : undefined;
  const node = workspace.navigation.sectionId.value ?? undefined;
  const { value: sections } = useQuery(
    workspace,
    async () =>
      listing && node
        ? (await loadChanges(workspace, { listing, node, limit: 100, nodeLimit: PAGE_NODE_LIMIT }))
            .items
        : [],
    [listing, node, page?.editCount, page && hasGap(page)],
    false,
  );
  useEffect(() => {
    const changes = sections?.flatMap((section) => section.changes) ?? [];
    workspace.page?.setHighlights(
      changes.map((change) => ({ ...change, label: describeChange(change) })),
    );
    return () => workspace.page?.setHighlights([]);
  }, [sections]);
  return sections ?? [];
}

/** The peer also counts the sections whose edits left no difference, which it does not list. */
function describeOverlap(page: UnreadPage, isFirstPage: boolean): string {
  if (page.affectedSectionCount === 0) {
    return page.complete
      ? "Nobody else changed the same content"
      : "None of the listed edits changed the same content";
  }
  const listedCount = page.items.filter(({ changes }) =>
    changes.some(({ affectsReader }) => affectsReader),
  ).length;
  // The peer also sorts first the sections whose overlap is hidden, so one such does not end them.
  const listsAll = isFirstPage && (!page.next || page.affectedSectionCount <= page.items.length);
  const sectionCount = listsAll ? listedCount : page.affectedSectionCount;
  return sectionCount === 0
    ? "Others edited the same content, but the manual shows it as you left it. Their edits of content that you deleted are under Conflicts"
    : `Others changed or deleted the same content in ${formatCount(sectionCount, "section")}, listed first`;
}

function OwnEdits({
  workspace,
  page,
  isFirstPage,
}: {
  workspace: Workspace;
  page: UnreadPage;
  isFirstPage: boolean;
}) {
  const by = workspace.account.name.value;
  const { value } = useQuery(
    workspace,
    () =>
      workspace.api.requestJson<ConflictGroupPage>("GET", "/conflicts/groups", {
        query: { by, limit: 1 },
      }),
    [page.listing],
    false,
  );
  const { unsentEditCount } = workspace.status.value;
  const showConflicts = () => {
    workspace.conflictFilter.value = { by };
    workspace.panel.value = "conflicts";
  };
  return (
    <section class="card own-edits" aria-label="Your edits">
      <h3>Your {formatCount(page.ownEditCount, "edit")}</h3>
      <ul>
        <li>
          {unsentEditCount > 0
            ? `${formatCount(unsentEditCount, "edit")} of this computer not sent yet`
            : "All sent to the other computers"}
        </li>
        {value && (
          <li>
            {value.conflictCount === 0 ? (
              "No conflicts"
            ) : (
              <button class="link" onClick={showConflicts}>
                {formatCount(value.conflictCount, "conflict")} to review
              </button>
            )}
          </li>
        )}
        <li>{describeOverlap(page, isFirstPage)}</li>
      </ul>
    </section>
  );
}

function SectionCard({ workspace, item }: { workspace: Workspace; item: UnreadSection }) {
  const { section, changes, omittedNodeCount } = item;
  return (
    <article class="card" aria-label={section.title}>
      <h3>
        <NodeLink workspace={workspace} node={section.id}>
          {formatTitle(section)}
        </NodeLink>
      </h3>
      <div class="detail">{formatPath(section, 1)}</div>
      <ChangeList
        workspace={workspace}
        changes={changes}
        renderDetail={({ authors, timeMillis, affectsReader }) => (
          <>
            {formatNames(authors.map(formatAuthor))}, {formatTime(timeMillis)}{" "}
            {affectsReader && <span class="badge warning">you edited this</span>}
          </>
        )}
      />
      {omittedNodeCount > 0 && (
        <p class="detail">
          And {formatCount(omittedNodeCount, "more item")}. Open the section to see them.
        </p>
      )}
    </article>
  );
}

/** What others have changed since the user last marked the list as read. It holds still while it is read. */
export function UnreadChanges({ workspace }: { workspace: Workspace }) {
  const [position, setPosition] = useState<{ cursors: string[]; listing?: string }>({
    cursors: [],
  });
  const { cursors, listing } = position;
  const result = useQuery(
    workspace,
    () => loadChanges(workspace, { cursor: cursors.at(-1), listing }),
    [position, workspace.account.name.value, workspace.monitor.offlineEndMillis.value],
    ({ editCount }) => editCount === 0,
  );
  const page = result.value;
  const openSections = useHighlights(workspace, page);
  useEffect(() => {
    if (page?.complete && page.editCount === 0) preferences.unreadOfflinePeriod.value = "";
    if (!page || !hasGap(page)) return;
    // No event reports the arrival of history.
    const reloadPage = () => setPosition((current) => ({ ...current, listing: page.listing }));
    const timer = setTimeout(reloadPage, GAP_POLL_INTERVAL_MILLIS);
    return () => clearTimeout(timer);
  }, [page]);
  if (!page) return <QueryStatus result={result} />;

  const markAsRead = async () => {
    const body = { reader: workspace.account.name.value, readToken: page.readToken };
    await workspace.api.requestJson("POST", "/changes/read", { body });
    preferences.unreadOfflinePeriod.value = "";
    setPosition({ cursors: [] });
  };
  if (page.complete && page.editCount === 0) {
    return (
      <EmptyState icon="check" title="You are up to date">
        What others change is listed here until you mark it as read.
      </EmptyState>
    );
  }
  return (
    <>
      <QueryStatus result={result} />
      <div class="summary-row">
        <div>
          <strong>
            {page.editCount === 0
              ? "No edits can be listed yet."
              : `${formatCount(page.authorCount, "person", "people")} made ${formatCount(page.editCount, "edit")} in ${formatCount(page.sectionCount, "section")}.`}
          </strong>
          {page.isTruncated && <div class="detail">These are only the latest edits.</div>}
        </div>
        <ActionButton workspace={workspace} action={markAsRead}>
          Mark as read
        </ActionButton>
      </div>
      {!page.complete && (
        <MissingEdits>
          This list and its counts omit them. “Mark as read” also marks them as read.
        </MissingEdits>
      )}
      {page.ownEditCount > 0 && (
        <OwnEdits isFirstPage={cursors.length === 0} workspace={workspace} page={page} />
      )}
      {page.complete && page.items.length === 0 && (
        <p class="detail">These edits left no difference.</p>
      )}
      {page.items.map((item) => (
        <SectionCard
          key={item.section.id}
          workspace={workspace}
          item={
            openSections.find(
              (open) =>
                open.section.id === item.section.id &&
                open.omittedNodeCount < item.omittedNodeCount,
            ) ?? item
          }
        />
      ))}
      <Pager
        cursors={cursors}
        next={page.next}
        onChange={(next) => setPosition({ cursors: next, listing: page.listing })}
      />
    </>
  );
}
