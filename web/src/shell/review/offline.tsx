import type { ChangedSection, OfflineChanges } from "../../api/types";
import { formatPath } from "../search";
import { useQuery } from "../use-query";
import { formatCount, formatNames, formatTime, formatTitle } from "../wording";
import type { Workspace } from "../workspace";
import { EmptyState, NodeLink, QueryStatus } from "./parts";

const MAX_SECTION_COUNT = 200;

const CHANGE_LABELS: Record<ChangedSection["change"], [label: string, tone: string]> = {
  added: ["new", "success"],
  deleted: ["deleted", "danger"],
  section: ["renamed, moved or restored", "accent"],
  content: ["edited", ""],
};

export function OfflineSummary({ workspace }: { workspace: Workspace }) {
  const query = { limit: MAX_SECTION_COUNT };
  const result = useQuery(
    workspace,
    () => workspace.api.requestJson<OfflineChanges>("GET", "/offline-changes", { query }),
    [workspace.monitor.offlineEndMillis.value],
    false,
  );
  if (!result.value) return <QueryStatus result={result} />;
  const {
    startMillis,
    endMillis,
    editCount = 0,
    authorCount = 0,
    sectionCount = 0,
    items,
  } = result.value;
  if (endMillis === null) {
    return (
      <EmptyState icon="sync" title="Nothing to catch up on">
        When this computer rejoins the others, the sections that they changed meanwhile are listed
        here.
      </EmptyState>
    );
  }
  return (
    <>
      <div>
        {items ? (
          <strong>
            {formatCount(authorCount, "person", "people")} made {formatCount(editCount, "edit")} in{" "}
            {formatCount(sectionCount, "section")}.
          </strong>
        ) : (
          "The manual is up to date. The list of changes is still being downloaded."
        )}
        <div class="detail">
          {startMillis ? `Offline from ${formatTime(startMillis)} to` : "Offline until"}{" "}
          {formatTime(endMillis)}
        </div>
      </div>
      {items?.map((item) => (
        <article key={item.id} class="card" aria-label={item.title}>
          <h3 class="card-title">
            <NodeLink workspace={workspace} node={item.id}>
              {formatTitle(item)}
            </NodeLink>
            <span class={`badge ${CHANGE_LABELS[item.change][1]}`}>
              {CHANGE_LABELS[item.change][0]}
            </span>
          </h3>
          <div class="detail">{formatPath(item, 1)}</div>
          <div>
            {formatCount(item.editCount, "edit")} by {formatNames(item.authors)},{" "}
            {formatTime(item.timeMillis)}
          </div>
        </article>
      ))}
      {items && sectionCount > items.length && (
        <p class="detail">These are the {items.length} most edited sections.</p>
      )}
    </>
  );
}
