import { useState } from "preact/hooks";
import { PRESENT_STATE, type ManualState, type Release } from "../../api/release-types";
import { EmptyState, QueryStatus } from "../widgets/parts";
import { describeError, formatCount, formatOrigin } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { useReleases } from "./states";

function openState(workspace: Workspace, state: ManualState, baseline: ManualState | null): void {
  const node = workspace.navigation.sectionId.value ?? "root";
  workspace.viewer.openView({ state, baseline, node });
}

/** Asks again if more conflicts have arrived meanwhile. */
async function confirmRelease(
  workspace: Workspace,
  name: string,
  count = workspace.conflictCount.value,
): Promise<boolean> {
  const isAlone = workspace.status.value.connectedPeerCount === 0;
  const sentences = [
    count > 0 &&
      `The manual has ${formatCount(count, "open conflict")}, which the release will show and print.`,
    isAlone && "This computer is not connected, so it may lack your colleagues’ latest edits.",
    "A release cannot be changed, renamed or withdrawn.",
  ];
  const isConfirmed = await workspace.feedback.requestConfirmation({
    title: `Issue “${name}”${count > 0 ? " with open conflicts" : ""}?`,
    message: sentences.filter(Boolean).join(" "),
    confirmLabel: count > 0 ? "Issue it anyway" : "Issue it",
  });
  if (!isConfirmed) return false;
  const options = { query: { exact: true } };
  const current = await workspace.api.requestJson<{ count: number }>(
    "GET",
    "/conflicts/count",
    options,
  );
  return current.count <= count || confirmRelease(workspace, name, current.count);
}

function ReleaseForm({ workspace }: { workspace: Workspace }) {
  const [name, setName] = useState("");
  const [isBusy, setBusy] = useState(false);
  const [error, setError] = useState("");

  async function issueRelease() {
    if (!(await confirmRelease(workspace, name.trim()))) return;
    if (workspace.saveState.value.unsavedCount > 0) {
      return setError("Your latest changes are not saved yet. Issue the release once they are.");
    }
    const body = { name, author: workspace.account.name.value };
    // An automatic retry could release a later state than the one that the user confirmed.
    await workspace.api.requestJson("POST", "/releases", { body });
    workspace.savedEditCount.value++;
    setName("");
  }

  function handleSubmit(event: Event) {
    event.preventDefault();
    setError("");
    setBusy(true);
    void issueRelease()
      .catch((failure: unknown) => setError(describeError(failure)))
      .finally(() => setBusy(false));
  }

  return (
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
      <button class="button primary" disabled={isBusy}>
        {isBusy ? "Issuing…" : "Issue release"}
      </button>
      {error && <QueryStatus result={{ error }} />}
    </form>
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
