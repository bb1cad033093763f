import { useState } from "preact/hooks";
import { createStateQuery } from "../../api/release-types";
import type { Change } from "../../api/review-types";
import type { ItemPage, NodeId, NodeSummary } from "../../api/types";
import { ChangeList } from "../review/change-list";
import { EmptyState, PAGE_SIZE, Pager, QueryStatus } from "../widgets/parts";
import { formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { useRequest } from "./use-request";
import type { StateView } from "../state/viewer-route";

interface ComparisonProps {
  workspace: Workspace;
  view: StateView;
  title: string;
  section?: NodeSummary;
  onOpen: (node: NodeId) => void;
}

/** The changes from the baseline of `view` to its state, in the order of the manual. */
export function Comparison({ workspace, view, title, section, onOpen }: ComparisonProps) {
  const [scope, setScope] = useState<NodeSummary>();
  const [cursors, setCursors] = useState<string[]>([]);
  const result = useRequest<ItemPage<Change>>(workspace, "/comparison", {
    ...createStateQuery(view.state, view.baseline),
    node: scope?.id,
    cursor: cursors.at(-1),
    authors: true,
    limit: PAGE_SIZE,
  });
  const page = result.value;
  const offered = scope ?? section;
  return (
    <aside id="comparison" class="review-panel" aria-label={title} tabIndex={-1}>
      <header class="pane-header">
        <h2>{title}</h2>
      </header>
      <div class="review-content">
        {offered && (
          <label class="check-field">
            <input
              type="checkbox"
              checked={scope !== undefined}
              onChange={() => {
                setScope(scope ? undefined : section);
                setCursors([]);
              }}
            />
            Only in {formatTitle(offered)}
          </label>
        )}
        <QueryStatus result={result} />
        {page?.items.length === 0 && (
          <EmptyState icon="check" title={cursors.length > 0 ? "No further changes" : "No changes"}>
            Both versions have the same content here.
          </EmptyState>
        )}
        {page && <ChangeList workspace={workspace} changes={page.items} onOpen={onOpen} />}
        <Pager cursors={cursors} next={page?.next} onChange={setCursors} />
      </div>
    </aside>
  );
}
