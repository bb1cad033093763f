import { useState } from "preact/hooks";
import type { FindingGroup } from "../../api/control-types";
import { TextArea } from "../control/comments";
import { RequestForm, SecretField } from "../people/request-form";
import { saveFile } from "../widgets/save-file";
import { PRESENT_STATE, type ManualState, type Release } from "../../api/release-types";
import { ActionButton, EmptyState, QueryStatus } from "../widgets/parts";
import { describeError, formatCount, formatOrigin, formatTime } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { checkManual, Findings, formatFindings } from "./findings";
import { useReleases } from "./states";

function openState(workspace: Workspace, state: ManualState, baseline: ManualState | null): void {
  const node = workspace.navigation.sectionId.value ?? "root";
  workspace.viewer.openView({ state, baseline, node });
}

function getConflictCount(findings: FindingGroup[]): number {
  return findings.find(({ kind }) => kind === "open_conflict")?.count ?? 0;
}

function confirmRelease(
  workspace: Workspace,
  name: string,
  findings: FindingGroup[],
): Promise<boolean> {
  const count = getConflictCount(findings);
  const isAlone = workspace.status.value.connectedPeerCount === 0;
  const others = findings.filter(({ kind }) => kind !== "open_conflict").map(formatFindings);
  const sentences = [
    count > 0 &&
      `The manual has ${formatCount(count, "open conflict")}, which the release will show and print.`,
    others.length > 0 && `The check found ${others.join(", ")}; the panel lists them.`,
    isAlone && "This computer is not connected, so it may lack your colleagues’ latest edits.",
    "The release has the manual as it was just checked, without any edit that arrives later.",
    `A release cannot be changed${workspace.account.state.value?.isRequired ? " or renamed" : ", renamed or withdrawn"}.`,
  ];
  return workspace.feedback.requestConfirmation({
    title: `Issue “${name}”${count > 0 ? " with open conflicts" : ""}?`,
    message: sentences.filter(Boolean).join(" "),
    confirmLabel: count + others.length > 0 ? "Issue it anyway" : "Issue it",
  });
}

function ReleaseForm({ workspace }: { workspace: Workspace }) {
  const [name, setName] = useState("");
  const [isBusy, setBusy] = useState(false);
  const [error, setError] = useState("");

  const [passphrase, setPassphrase] = useState("");
  const [findings, setFindings] = useState<FindingGroup[]>();
  const isSigned = workspace.account.hasRole("publisher");
  const mayIssue = isSigned || !workspace.account.state.value?.isRequired;

  async function runCheck() {
    setFindings(undefined);
    const check = await checkManual(workspace);
    setFindings(check.groups);
    return check;
  }

  /** Releases the checked state. Checks and asks again if more conflicts have arrived meanwhile. */
  async function issueRelease(): Promise<void> {
    if (workspace.saveState.value.unsavedCount > 0) {
      return setError("Your latest changes are not saved yet. Issue the release once they are.");
    }
    const { version, groups } = await runCheck();
    if (!(await confirmRelease(workspace, name.trim(), groups))) return;
    const { count } = await workspace.api.requestJson<{ count: number }>(
      "GET",
      "/conflicts/count",
      { query: { exact: true } },
    );
    if (count > getConflictCount(groups)) return issueRelease();
    const author = workspace.account.name.value;
    const body = { name, author, version, ...(isSigned && { passphrase }) };
    await workspace.api.requestJson("POST", "/releases", { body });
    workspace.savedEditCount.value++;
    setName("");
    setFindings(undefined);
  }

  function handleSubmit(event: Event) {
    event.preventDefault();
    setError("");
    setBusy(true);
    void issueRelease()
      .catch((failure: unknown) => setError(describeError(failure)))
      .finally(() => {
        setBusy(false);
        setPassphrase("");
      });
  }

  const saveAudit = async () =>
    saveFile(await (await workspace.api.sendRequest("GET", "/audit")).blob(), "audit.jsonl");

  return (
    <>
      <form class="inline-form" onSubmit={handleSubmit}>
        <label class="form-field">
          <span>Name the manual as it stands</span>
          <input
            class="text-field"
            placeholder="Revision B"
            value={name}
            maxLength={100}
            pattern=".*\S.*"
            required
            onInput={({ currentTarget }) => setName(currentTarget.value)}
          />
        </label>
        {isSigned && (
          <label class="form-field">
            <span>Your passphrase</span>
            <input
              class="text-field"
              type="password"
              autocomplete="off"
              value={passphrase}
              required
              onInput={({ currentTarget }) => setPassphrase(currentTarget.value)}
            />
          </label>
        )}
        <button class="button primary" disabled={isBusy || !mayIssue}>
          {isBusy ? "Issuing…" : "Issue release"}
        </button>
        {!mayIssue && <p class="detail">Only a signed-in publisher can issue a release.</p>}
        {error && <QueryStatus result={{ error }} />}
      </form>
      <div class="card-actions">
        <ActionButton workspace={workspace} action={runCheck}>
          Check the manual
        </ActionButton>
        <ActionButton workspace={workspace} action={saveAudit}>
          Save the audit trail
        </ActionButton>
      </div>
      {findings && <Findings workspace={workspace} groups={findings} />}
    </>
  );
}

function DateForm({ workspace }: { workspace: Workspace }) {
  const [time, setTime] = useState("");
  function handleSubmit(event: Event) {
    event.preventDefault();
    openState(workspace, Date.parse(time) < Date.now() ? { asOf: time } : PRESENT_STATE, null);
  }
  return (
    <form class="inline-form" onSubmit={handleSubmit}>
      <label class="form-field">
        <span>Show the manual as of</span>
        <input
          class="text-field"
          type="datetime-local"
          value={time}
          required
          onInput={({ currentTarget }) => setTime(currentTarget.value)}
        />
      </label>
      <button class="button">Show</button>
    </form>
  );
}

function openWithdrawalDialog(workspace: Workspace, release: Release): void {
  workspace.feedback.openDialog({
    kind: "form",
    title: `Withdraw “${release.name}”`,
    renderContent: (onDone) => (
      <RequestForm
        feedback={workspace.feedback}
        submitLabel="Withdraw"
        onCancel={onDone}
        onSubmit={async (getField) => {
          const body = {
            release: release.id,
            reason: getField("reason"),
            passphrase: getField("passphrase"),
          };
          await workspace.api.requestJson("POST", "/release-withdrawals", { body });
          workspace.savedEditCount.value++;
          onDone();
        }}
      >
        <p>
          It stays readable, and every view and printout says that it is withdrawn. That is
          permanent.
        </p>
        <TextArea label="Reason" name="reason" isRequired />
        <SecretField label="Your passphrase" name="passphrase" />
      </RequestForm>
    ),
  });
}

function ReleaseCard(props: { workspace: Workspace; release: Release; previous?: Release }) {
  const { workspace, release, previous } = props;
  const state = { release: release.id };
  return (
    <article class="card release" aria-label={release.name}>
      <div class="card-title">
        <h3>{release.name}</h3>
        <button
          class="link"
          onClick={() => workspace.showHolders(release.id, `The release “${release.name}”`)}
        >
          Who has it?
        </button>
      </div>
      <div class="detail">Issued by {formatOrigin(release)}</div>
      <div class="detail" title={`SHA-256 of its export: ${release.sha256}`}>
        Version {release.version}
      </div>
      {release.signer !== null ? (
        <span class="badge success">signed by {release.signer}</span>
      ) : (
        workspace.account.state.value?.isRequired && <span class="badge warning">unsigned</span>
      )}
      {release.withdrawal && (
        <p class="query-error">
          Withdrawn by {release.withdrawal.author}, {formatTime(release.withdrawal.timeMillis)}:{" "}
          {release.withdrawal.reason}
        </p>
      )}
      {release.hasDisputedWithdrawal && (
        <p class="query-error">
          A publisher withdrew it whose role or key was removed meanwhile, so that has no effect.
        </p>
      )}
      {release.conflictCount > 0 && (
        <span class="badge warning">{formatCount(release.conflictCount, "open conflict")}</span>
      )}
      {release.isAmbiguous && (
        <p class="query-error">
          Another release got this name while the computers were apart. Both are kept. Issue a new
          release to settle which one applies.
        </p>
      )}
      {!release.isAvailable && (
        <p class="query-error">
          This computer does not have the history of this release yet. It arrives when a computer
          that has it is reachable.
        </p>
      )}
      <fieldset class="card-actions" disabled={!release.isAvailable}>
        <button class="button" onClick={() => openState(workspace, state, null)}>
          Read
        </button>
        {previous && (
          <button
            class="button"
            title={`The changes from ${previous.name} to ${release.name}`}
            onClick={() => openState(workspace, state, { release: previous.id })}
          >
            What it changed
          </button>
        )}
        <button class="button" onClick={() => openState(workspace, PRESENT_STATE, state)}>
          Changes since
        </button>
      </fieldset>
      {workspace.account.hasRole("publisher") && !release.withdrawal && (
        <div class="card-actions">
          <button class="button" onClick={() => openWithdrawalDialog(workspace, release)}>
            Withdraw…
          </button>
        </div>
      )}
    </article>
  );
}

export function ReleaseList({ workspace }: { workspace: Workspace }) {
  const result = useReleases(workspace);
  return (
    <>
      <ReleaseForm workspace={workspace} />
      <DateForm workspace={workspace} />
      <QueryStatus result={result} />
      {result.value?.length === 0 && (
        <EmptyState icon="tag" title="No release yet">
          Everyone can read, print and export a release exactly as it was issued, whatever is edited
          later.
        </EmptyState>
      )}
      {result.value?.map((release, index, all) => (
        <ReleaseCard
          key={release.id}
          workspace={workspace}
          release={release}
          previous={all[index + 1]}
        />
      ))}
    </>
  );
}
