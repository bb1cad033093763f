import { useEffect, useState } from "preact/hooks";
import type { ConflictGroup, ConflictGroupPage } from "../../api/review-types";
import type { Conflict, ConflictKind } from "../../api/types";
import { CONFLICT_NAMES } from "../../page/view/decorations";
import { useQuery } from "../state/use-query";
import { formatAuthor, formatCount } from "../state/wording";
import type { ConflictFilter, Workspace } from "../state/workspace";
import { ConflictCard } from "./conflict-card";
import { EmptyState, PAGE_SIZE, Pager, QueryStatus } from "../widgets/parts";
import { ScopeField } from "./fields";

/** Returns the conflict that was chosen on the page, while it is open. */
async function loadSelected({
  api,
  navigation,
  selectedConflict,
}: Workspace): Promise<ConflictGroup[]> {
  if (selectedConflict.value === null) return [];
  const { items } = await api.requestJson<{ items: Conflict[] }>(
    "GET",
    `/nodes/${navigation.sectionId.value}/conflicts`,
  );
  return items
    .filter(({ id }) => id === selectedConflict.value)
    .map((conflict) => ({ ...conflict, priority: "normal", members: [conflict] }));
}

function FacetField(props: {
  label: string;
  anyLabel: string;
  counts: Partial<Record<string, number>>;
  formatValue: (value: string) => string;
  value: string | undefined;
  onChange: (value: string | undefined) => void;
}) {
  const { counts, value } = props;
  const values = [...new Set([...Object.keys(counts), ...(value === undefined ? [] : [value])])];
  return (
    <label class="field">
      {props.label}
      <select
        class="text-field"
        onChange={(event) => props.onChange(values[event.currentTarget.selectedIndex - 1])}
      >
        <option selected={value === undefined}>{props.anyLabel}</option>
        {values.map((each) => (
          <option key={each} selected={each === value}>
            {props.formatValue(each)} ({(counts[each] ?? 0).toLocaleString("en")})
          </option>
        ))}
      </select>
    </label>
  );
}

/** The conflicts by cause, a page at a time. One chosen on the page comes first. */
export function ConflictList({ workspace }: { workspace: Workspace }) {
  const { conflictFilter, selectedConflict } = workspace;
  useEffect(() => () => void (conflictFilter.value = {}), []);
  const [cursors, setCursors] = useState<string[]>([]);
  const { by, kind, scope } = conflictFilter.value;
  const query = { by, kind, node: scope?.id, limit: PAGE_SIZE, cursor: cursors.at(-1) };
  const result = useQuery(
    workspace,
    () => workspace.api.requestJson<ConflictGroupPage>("GET", "/conflicts/groups", { query }),
    [cursors, conflictFilter.value],
  );
  const { value: selected = [] } = useQuery(workspace, () => loadSelected(workspace), [
    selectedConflict.value,
  ]);
  if (!result.value) return <QueryStatus result={result} />;

  const { items, conflictCount, totalCount = 0, next, authors, kinds } = result.value;
  if (conflictCount === 0 && (by ?? kind ?? scope) === undefined) {
    return (
      <EmptyState icon="check" title="No conflicts">
        When two people change the same thing without seeing each other's edit, both versions are
        listed here.
      </EmptyState>
    );
  }
  const updateFilter = (update: ConflictFilter) => {
    conflictFilter.value = { ...conflictFilter.value, ...update };
    setCursors([]);
  };
  const chosen = selected.filter((conflict) => !items.some(({ id }) => id === conflict.id));
  return (
    <>
      <div class="field-grid">
        <FacetField
          label="Person"
          anyLabel="Anyone"
          counts={authors}
          formatValue={formatAuthor}
          value={by}
          onChange={(value) => updateFilter({ by: value })}
        />
        <FacetField
          label="Kind"
          anyLabel="Any kind"
          counts={kinds}
          formatValue={(value) => CONFLICT_NAMES[value as ConflictKind]}
          value={kind}
          onChange={(value) => updateFilter({ kind: value })}
        />
        <ScopeField
          workspace={workspace}
          value={scope}
          onChange={(value) => updateFilter({ scope: value })}
        />
      </div>
      <QueryStatus result={result} />
      <p class="detail">
        {formatCount(conflictCount, "conflict")} to review
        {totalCount < conflictCount && `, with ${formatCount(totalCount, "cause")}`}. Your choice
        applies everywhere.
      </p>
      {[...chosen, ...items].map((group) => (
        <ConflictCard key={group.id} workspace={workspace} conflict={group} />
      ))}
      <Pager cursors={cursors} next={next} items={items} onChange={setCursors} />
    </>
  );
}
