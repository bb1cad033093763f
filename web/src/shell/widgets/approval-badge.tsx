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

/** Returns the status of each of `sections`. In a manual without people it sends no request. */
export function useApprovalStatuses(
  workspace: Workspace,
  sections: NodeId[],
): Map<NodeId, ApprovalStatus> {
  const nodes = workspace.account.state.value?.isRequired ? sections : [];
  const { value, error } = useQuery(
    workspace,
    async () => {
      if (nodes.length === 0) return [];
      type Reply = { items: ApprovalStatus[] };
      return (
        await workspace.api.requestJson<Reply>("POST", "/approval-statuses", { body: { nodes } })
      ).items;
    },
    [nodes.join()],
    nodes.length > 0,
  );
  return new Map((error ? [] : value)?.map((item) => [item.node, item]));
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
