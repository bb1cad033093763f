/** Naming and choosing the states of the manual: the present one, releases and dates. */
import { PRESENT_STATE, type ManualState, type Release } from "../../api/release-types";
import { useQuery, type QueryResult } from "../state/use-query";
import { formatOrigin, formatTime } from "../state/wording";
import type { Workspace } from "../state/workspace";

/** Returns the releases, the latest first. */
export function useReleases(workspace: Workspace): QueryResult<Release[]> {
  return useQuery(
    workspace,
    async () =>
      (await workspace.api.requestJson<{ items: Release[] }>("GET", "/releases")).items.reverse(),
    // History arrives without an event.
    [workspace.status.value.hasHistory],
  );
}

export function formatState(state: ManualState, releases: readonly Release[]): string {
  if (state.asOf !== undefined) {
    return state.asOf === "now"
      ? "Current draft"
      : `Draft of ${formatTime(Date.parse(state.asOf))}`;
  }
  const release = releases.find(({ id }) => id === state.release);
  if (!release) return "Release";
  const name = release.isAmbiguous ? `${release.name} (${formatOrigin(release)})` : release.name;
  return release.withdrawal ? `WITHDRAWN: ${name}` : name;
}

export const formatStateKey = (state: ManualState | null) => state?.release ?? state?.asOf ?? "";

interface StateSelectProps<Value extends ManualState | null> {
  label: string;
  releases: readonly Release[];
  value: Value;
  onChange: (state: Value) => void;
}

function Select<Value extends ManualState | null>(
  props: StateSelectProps<Value> & { options: Value[] },
) {
  const options = new Map([...props.options, props.value].map((one) => [formatStateKey(one), one]));
  return (
    <label class="form-field">
      <span>{props.label}</span>
      <select
        class="text-field"
        value={formatStateKey(props.value)}
        onChange={({ currentTarget }) => props.onChange(options.get(currentTarget.value)!)}
      >
        {[...options].map(([key, state]) => (
          <option key={key} value={key}>
            {state ? formatState(state, props.releases) : "None"}
          </option>
        ))}
      </select>
    </label>
  );
}

export function StateSelect(props: StateSelectProps<ManualState>) {
  const releases = props.releases.map(({ id }) => ({ release: id }));
  return <Select {...props} options={[PRESENT_STATE, ...releases]} />;
}

/** Chooses the release against which `state` is compared. */
export function BaselineSelect(
  props: StateSelectProps<ManualState | null> & { state: ManualState },
) {
  const others = props.releases.filter(({ id }) => id !== props.state.release);
  return <Select {...props} options={[null, ...others.map(({ id }) => ({ release: id }))]} />;
}
