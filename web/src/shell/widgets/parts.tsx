/** The pieces that the review panels share. */
import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { NodeId } from "../../api/types";
import { useQuery, type QueryResult } from "../state/use-query";
import { Icon, type IconName } from "./icon";
import { formatTitle } from "../state/wording";
import type { CommandBase } from "../state/command-base";
import type { Workspace } from "../state/workspace";

export const PAGE_SIZE = 25;
const MAX_LINK_COUNT = 1000;

export function EmptyState(props: { icon: IconName; title: string; children: ComponentChildren }) {
  return (
    <div class="empty-state">
      <Icon name={props.icon} />
      <strong>{props.title}</strong>
      <p>{props.children}</p>
    </div>
  );
}

export function QueryStatus({ result }: { result: QueryResult<unknown> }) {
  if (result.error)
    return (
      <p class="query-error" role="alert">
        {result.error}
      </p>
    );
  return result.value === undefined ? <p class="detail">Loading…</p> : null;
}

export function NodeLink(props: {
  workspace: Workspace;
  node: NodeId;
  children: ComponentChildren;
}) {
  return (
    <button class="link" onClick={() => props.workspace.navigation.navigateTo(props.node)}>
      {props.children}
    </button>
  );
}

/** Links to the first `limit` of `nodes`, and on request to the others. */
export function NodeLinks({
  workspace,
  nodes,
  limit,
}: {
  workspace: Workspace;
  nodes: NodeId[];
  limit: number;
}) {
  const [count, setCount] = useState(limit);
  const shown = nodes.slice(0, count);
  const { value = [] } = useQuery(
    workspace,
    () => workspace.api.getLocations(shown),
    [shown.join()],
    false,
  );
  return (
    <ul class="node-links">
      {value.map(
        (node) =>
          node && (
            <li>
              <NodeLink workspace={workspace} node={node.id}>
                {formatTitle(node)}
              </NodeLink>
            </li>
          ),
      )}
      {nodes.length > count && (
        <li>
          <button class="plain detail" onClick={() => setCount(MAX_LINK_COUNT)}>
            and {(nodes.length - count).toLocaleString("en")} more…
          </button>
        </li>
      )}
    </ul>
  );
}

interface ActionButtonProps {
  workspace: Workspace;
  action: (base: CommandBase) => Promise<unknown>;
  /** The node for which `action` lets the user choose a destination. */
  subject?: NodeId;
  isPrimary?: boolean;
  isDisabled?: boolean;
  children: ComponentChildren;
}

/** Runs `action` once at a time. Its card may disappear, so focus moves to the panel. */
export function ActionButton({
  workspace,
  action,
  subject,
  isPrimary,
  isDisabled,
  children,
}: ActionButtonProps) {
  const [isBusy, setBusy] = useState(false);
  function handleClick({ detail: clickCount }: MouseEvent) {
    // By the second click of a double click, the next card's button may be under the pointer.
    if (clickCount > 1) return;
    document.getElementById("review-panel")?.focus({ preventScroll: true });
    setBusy(true);
    const base = workspace.bases.beginCommand(subject);
    workspace.feedback.runAction(() => action(base).finally(() => setBusy(false)));
  }
  return (
    <button
      class={isPrimary ? "button primary" : "button"}
      disabled={isBusy || isDisabled}
      onClick={handleClick}
    >
      {children}
    </button>
  );
}

/** Pages through a listing by its cursors. The last of `cursors` is that of the shown page. */
export function Pager(props: {
  cursors: string[];
  next: string | null | undefined;
  onChange: (cursors: string[]) => void;
  /** Those of the shown page. If a last page loses them all, the previous one is shown. */
  items?: readonly unknown[];
}) {
  const { cursors, next, onChange, items } = props;
  useEffect(() => {
    if (items?.length === 0 && !next && cursors.length > 0) onChange(cursors.slice(0, -1));
  }, [items]);
  if (cursors.length === 0 && !next) return null;
  return (
    <div class="pager">
      <button
        type="button"
        class="button"
        disabled={cursors.length === 0}
        onClick={() => onChange(cursors.slice(0, -1))}
      >
        Previous
      </button>
      <span class="detail">Page {cursors.length + 1}</span>
      <button
        type="button"
        class="button"
        disabled={!next}
        onClick={() => onChange([...cursors, next!])}
      >
        Next
      </button>
    </div>
  );
}

/** Reports a history gap; `children` state its effect on the view. */
export function MissingEdits({ children }: { children: ComponentChildren }) {
  return (
    <section class="card" aria-label="Missing edits">
      <h3>Some edits are missing from this computer’s history</h3>
      <p class="detail">
        The manual includes their result, and Keel downloads them when a computer that has them is
        connected. {children}
      </p>
    </section>
  );
}
