import { useState } from "preact/hooks";
import { createRandomKey } from "../../api/client";
import type {
  Decision,
  Listing,
  QueuedSection,
  SectionReview,
  Verdict,
} from "../../api/control-types";
import type { NodeId } from "../../api/types";
import { RequestForm, SecretField } from "../people/request-form";
import { useQuery } from "../state/use-query";
import { formatTime, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { ApprovalBadge, markUnchecked, useApprovalStatuses } from "../widgets/approval-badge";
import { EmptyState, NodeLink, PAGE_SIZE, Pager, QueryStatus } from "../widgets/parts";
import { ApprovalChanges } from "./approval-changes";
import { isAnnotationEvent, MessageView, TextArea } from "./comments";

const VERDICTS: Record<Verdict, { action: string; result: string }> = {
  approved: { action: "Approve", result: "Approved" },
  rejected: { action: "Reject", result: "Rejected" },
  withdrawn: { action: "Withdraw approval", result: "Approval withdrawn" },
};

/** Sends the request once `ready` has resolved. */
async function postRequest(
  workspace: Workspace,
  path: string,
  body: object,
  ready?: Promise<void>,
): Promise<void> {
  const headers = { "idempotency-key": createRandomKey() };
  await workspace.trackSave(async ({ personalToken }) => {
    await ready;
    return workspace.api.requestJson("POST", path, { body, headers, personalToken });
  });
}

/** The dialog keeps showing `review`, whose hash it sends, so no later change gets approved. */
function openDecisionDialog(
  workspace: Workspace,
  review: SectionReview,
  verdict: Verdict,
  subsections: boolean,
): void {
  const { action } = VERDICTS[verdict];
  workspace.feedback.openDialog({
    kind: "form",
    title: `${action}${subsections ? ", with all subsections" : ""}`,
    renderContent: (onDone) => (
      <RequestForm
        feedback={workspace.feedback}
        submitLabel={action}
        onCancel={onDone}
        onSubmit={async (getField) => {
          await postRequest(workspace, `/nodes/${review.node}/decisions`, {
            verdict,
            subsections,
            hash: review.hash,
            reason: getField("reason"),
            passphrase: getField("passphrase"),
          });
          onDone();
        }}
      >
        {verdict === "approved" && (
          <ApprovalChanges workspace={workspace} review={review} showsDrafts />
        )}
        <TextArea
          label={verdict === "approved" ? "Reason (optional)" : "Reason"}
          name="reason"
          isRequired={verdict !== "approved"}
        />
        <SecretField label="Your passphrase" name="passphrase" />
      </RequestForm>
    ),
  });
}

function openRequestDialog(workspace: Workspace, section: NodeId): void {
  workspace.feedback.openDialog({
    kind: "form",
    title: "Request approval",
    renderContent: (onDone) => (
      <RequestForm
        feedback={workspace.feedback}
        submitLabel="Send request"
        onCancel={onDone}
        onSubmit={async (getField) => {
          const saved = workspace.page?.waitUntilSaved();
          const path = `/nodes/${section}/approval-requests`;
          await postRequest(workspace, path, { text: getField("text") }, saved);
          onDone();
        }}
      >
        <TextArea label="Note for the approver (optional)" name="text" />
      </RequestForm>
    ),
  });
}

function DecisionView({ decision, isApproved }: { decision: Decision; isApproved: boolean }) {
  return (
    <div class="message">
      <div class="detail">
        {VERDICTS[decision.verdict].result} by {decision.author}, {formatTime(decision.timeMillis)}
        {decision.isSelfApproval && " (self-approval)"}
      </div>
      <p>{decision.reason}</p>
      {isApproved && decision.verdict === "rejected" && (
        <p class="detail">This rejects a version that the section no longer has.</p>
      )}
      {!decision.isAuthorized && (
        <p class="query-error">
          The signer’s role or key was removed meanwhile, or the section is now outside their part
          of the manual.{" "}
          {decision.isInEffect
            ? "This still applies, since it may report a wrong value."
            : "This does not count, and neither does an approval that it replaced."}
        </p>
      )}
    </div>
  );
}

function SectionCard({ workspace, section }: { workspace: Workspace; section: NodeId }) {
  const [subsections, setSubsections] = useState(false);
  const key = `${section} ${subsections} ${workspace.account.name.value}`;
  const result = useQuery(workspace, async () => {
    const path = `/nodes/${section}/approval`;
    return {
      key,
      review: await workspace.api.requestJson<SectionReview>("GET", path, {
        query: { subsections },
      }),
    };
  }, [key]);
  if (result.error || result.value?.key !== key)
    return <QueryStatus result={{ error: result.error }} />;
  const { review } = result.value;
  const shownStatus = workspace.hasUnsavedPage.value ? markUnchecked(review) : review;
  const isOpen = review.unapprovedCount > 0 || review.requests.length > 0;
  const verdicts: Verdict[] = [
    ...(isOpen ? (["approved", "rejected"] as const) : []),
    ...(review.approval ? (["withdrawn"] as const) : []),
  ];
  return (
    <section class="card" aria-label="This section">
      <div class="card-title">
        <h3>This section</h3>
        <ApprovalBadge item={shownStatus} />
      </div>
      {review.status === "changed" && review.unapprovedCount === 0 && (
        <p class="detail">A subsection is not approved.</p>
      )}
      {review.status === "approved" && <p class="detail">{shownStatus.statusText}</p>}
      {review.decisions.map((decision) => (
        <DecisionView decision={decision} isApproved={review.status === "approved"} />
      ))}
      {review.requests.length > 0 && <h3 class="list-heading">Approval requested</h3>}
      {review.requests.map((request) => (
        <MessageView key={request.id} message={request} />
      ))}
      <label class="check-field">
        <input
          type="checkbox"
          checked={subsections}
          onChange={() => setSubsections(!subsections)}
        />
        With all subsections
      </label>
      <div class="card-actions">
        {review.mayDecide &&
          verdicts.map((verdict) => (
            <button
              key={verdict}
              class={verdict === "approved" ? "button primary" : "button"}
              onClick={() => openDecisionDialog(workspace, review, verdict, subsections)}
            >
              {VERDICTS[verdict].action}…
            </button>
          ))}
        {workspace.account.hasRole("author") && review.status !== "approved" && (
          <button class="button" onClick={() => openRequestDialog(workspace, review.node)}>
            Request approval…
          </button>
        )}
      </div>
      {(review.approval || subsections) && (
        <ApprovalChanges
          key={review.hash}
          workspace={workspace}
          review={review}
          showsDrafts={false}
        />
      )}
    </section>
  );
}

function useQueue(workspace: Workspace, limit: number, cursor?: string) {
  const query = { mine: workspace.account.hasRole("approver"), limit, cursor };
  return useQuery(
    workspace,
    () => workspace.api.requestJson<Listing<QueuedSection>>("GET", "/approval-requests", { query }),
    [query.mine, cursor, workspace.account.name.value],
    isAnnotationEvent,
  );
}

function Queue({ workspace }: { workspace: Workspace }) {
  const [cursors, setCursors] = useState<string[]>([]);
  const result = useQueue(workspace, PAGE_SIZE, cursors.at(-1));
  return (
    <section aria-label="Queue">
      <h3 class="list-heading">
        {workspace.account.hasRole("approver") ? "Waiting for you" : "Waiting for approval"}
      </h3>
      <QueryStatus result={result} />
      {result.value?.totalCount === 0 && <p class="detail">No open request.</p>}
      {result.value?.items.map(({ location, requests }) => (
        <article key={location.id} class="card" aria-label={formatTitle(location)}>
          <NodeLink workspace={workspace} node={location.id}>
            {formatTitle(location)}
          </NodeLink>
          {requests.map((request) => (
            <MessageView key={request.id} message={request} />
          ))}
        </article>
      ))}
      <Pager
        cursors={cursors}
        next={result.value?.next}
        items={result.value?.items}
        onChange={setCursors}
      />
    </section>
  );
}

export function ApprovalPanel({ workspace }: { workspace: Workspace }) {
  if (!workspace.account.state.value?.isRequired) {
    return (
      <EmptyState icon="check" title="This manual has no people">
        Add an approver under People. Each section then shows whether it is approved.
      </EmptyState>
    );
  }
  return (
    <>
      <SectionCard workspace={workspace} section={workspace.navigation.sectionId.value ?? "root"} />
      <Queue workspace={workspace} />
    </>
  );
}

function QueueCount({ workspace }: { workspace: Workspace }) {
  const count = useQueue(workspace, 1).value?.totalCount;
  return count ? <span class="badge accent">{count} waiting</span> : null;
}

/** Shows the status of `section`, and opens the panel. */
export function ApprovalButton({ workspace, section }: { workspace: Workspace; section: NodeId }) {
  const item = useApprovalStatuses(workspace, [section], workspace.hasUnsavedPage.value).get(
    section,
  );
  if (!workspace.account.state.value?.isRequired) return null;
  return (
    <button
      class="button quiet"
      data-testid="approval-status"
      title="Approval (Alt+0)"
      aria-pressed={workspace.panel.value === "approvals"}
      onClick={() => workspace.togglePanel("approvals")}
    >
      {item ? <ApprovalBadge item={item} /> : "Approval"}
      {workspace.account.hasRole("approver") && <QueueCount workspace={workspace} />}
    </button>
  );
}
