import { useMemo } from "preact/hooks";
import type { ApprovalStatus } from "../../api/control-types";
import type { NodeId } from "../../api/types";
import { useQuery } from "../state/use-query";
import type { Workspace } from "../state/workspace";

const STATUSES = {
  draft: { label: "Draft", shortLabel: "draft", tone: "" },
  approved: { label: "Approved", shortLabel: "approved", tone: "success" },
  changed: { label: "Changed since approval", shortLabel: "changed", tone: "warning" },
  unchecked: { label: "Not yet checked", shortLabel: "unchecked", tone: "" },
};

const INCOMPLETE_STATUS = {
  label: "Subsection not approved",
  shortLabel: "incomplete",
  tone: "warning",
};

/** Returns the status to show for `item`, which was read without the latest changes of the page. */
export function markUnchecked(item: ApprovalStatus): ApprovalStatus {
  return item.status === "approved"
    ? { ...item, status: "unchecked", statusText: "Your latest changes are not checked yet." }
    : item;
}

/**
 * Returns the status of each of `sections`. None is approved from when `hasUnsavedChanges` is set
 * until a read after that has ended. In a manual without people it sends no request.
 */
export function useApprovalStatuses(
  workspace: Workspace,
  sections: NodeId[],
  hasUnsavedChanges: boolean,
): Map<NodeId, ApprovalStatus> {
  const nodes = workspace.account.state.value?.isRequired ? sections : [];
  const epoch = useMemo(() => ({}), [hasUnsavedChanges]);
  const { value, error } = useQuery(
    workspace,
    async () => {
      if (nodes.length === 0) return { epoch, items: [] };
      type Reply = { items: ApprovalStatus[] };
      const body = { nodes };
      const { items } = await workspace.api.requestJson<Reply>("POST", "/approval-statuses", {
        body,
      });
      return { epoch, items };
    },
    [nodes.join(), epoch],
    nodes.length > 0,
  );
  const isOutdated = hasUnsavedChanges || value?.epoch !== epoch;
  const items = error ? [] : (value?.items ?? []);
  return new Map(items.map((item) => [item.node, isOutdated ? markUnchecked(item) : item]));
}

export function ApprovalBadge({ item, isShort }: { item: ApprovalStatus; isShort?: boolean }) {
  const { label, shortLabel, tone } = item.hasDraftSubsection
    ? INCOMPLETE_STATUS
    : STATUSES[item.status];
  return (
    <span class={`badge ${tone}`} title={item.statusText}>
      {isShort ? shortLabel : label}
    </span>
  );
}
