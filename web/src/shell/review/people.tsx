import { useEffect, useState } from "preact/hooks";
import { useQuery } from "../use-query";
import { Avatar } from "../widgets/avatar";
import { Icon } from "../widgets/icon";
import { formatCount, formatNames, formatTime, formatTitle } from "../wording";
import type { Workspace } from "../workspace";
import { NodeLink, QueryStatus } from "./parts";

const MEMBER_INTERVAL_MILLIS = 3000;

function ComputerList({ workspace }: { workspace: Workspace }) {
  const [pollCount, setPollCount] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setPollCount((count) => count + 1), MEMBER_INTERVAL_MILLIS);
    return () => clearInterval(timer);
  }, []);
  const result = useQuery(
    workspace,
    () => workspace.api.getStatus({ query: { detail: true } }),
    [pollCount, workspace.status.value.connectedPeerCount],
    false,
  );
  const members = (result.value?.members ?? []).toSorted(
    (first, second) =>
      Number(second.connected) - Number(first.connected) ||
      first.address.localeCompare(second.address),
  );
  return (
    <section aria-label="Computers">
      <h3 class="list-heading">{formatCount(members.length, "other computer")}</h3>
      <QueryStatus result={result} />
      <ul class="people">
        {members.map(({ deviceId, address, connected, lastSeenMillis }) => {
          const names = workspace.presence.people.value
            .filter((person) => person.deviceId === deviceId)
            .map(({ name }) => name);
          return (
            <li key={deviceId}>
              <Icon name="computer" />
              <div>
                {names.length > 0 && <div>Used by {formatNames([...new Set(names)])}</div>}
                <div class={names.length > 0 ? "detail" : undefined}>{address}</div>
                {!connected && lastSeenMillis > 0 && (
                  <div class="detail">Last heard from {formatTime(lastSeenMillis)}</div>
                )}
              </div>
              {connected && <span class="badge success">connected</span>}
            </li>
          );
        })}
      </ul>
    </section>
  );
}

/** Who has the editor open and where, and which computers hold the manual. */
export function PeopleList({ workspace }: { workspace: Workspace }) {
  const people = workspace.presence.people.value;
  const sections = [...new Set(people.flatMap(({ section }) => section ?? []))].slice(0, 2000);
  const { value: locations } = useQuery(workspace, () => workspace.api.getLocations(sections), [
    sections.join(),
  ]);
  const locationsById = new Map(locations?.map((location) => [location?.id, location]));
  return (
    <>
      <section aria-label="People">
        <h3 class="list-heading">Working now</h3>
        {people.length === 0 && (
          <p class="detail">
            {workspace.status.value.online
              ? "Nobody else has the editor open."
              : "You cannot see others while you work offline."}
          </p>
        )}
        <ul class="people">
          {people.map(({ session, name, section }) => {
            const location = locationsById.get(section ?? "");
            return (
              <li key={session}>
                <Avatar name={name} />
                <div>
                  <div class="strong">{name}</div>
                  {location && (
                    <NodeLink workspace={workspace} node={location.id}>
                      {formatTitle(location)}
                    </NodeLink>
                  )}
                </div>
              </li>
            );
          })}
        </ul>
      </section>
      <ComputerList workspace={workspace} />
    </>
  );
}
