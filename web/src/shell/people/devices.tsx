/** The computers that hold the manual, and those that hold one edit or release. */
import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { Device, Holder } from "../../api/types";
import { ExchangeFiles } from "./exchange-files";
import { SiteList } from "./site-list";
import { QueryStatus } from "../widgets/parts";
import { useQuery } from "../state/use-query";
import { Icon } from "../widgets/icon";
import { formatCount, formatNames, formatTime } from "../state/wording";
import type { Workspace } from "../state/workspace";
import "../../styles/devices.css";

const POLL_INTERVAL_MILLIS = 3000;
/** Each request asks every peer, so an open dialog stops after five minutes. */
const MAX_HOLDER_POLL_COUNT = 100;
/** As in `keel status`; `keel revoke` accepts it. */
const SHORT_ID_LENGTH = 8;

/** Repeats `load`. A reply can take longer than the interval, so each pause starts after one. */
function usePolledQuery<Value>(
  workspace: Workspace,
  load: () => Promise<Value>,
  maxPollCount = Infinity,
) {
  const [pollCount, setPollCount] = useState(0);
  const result = useQuery(
    workspace,
    load,
    [pollCount, workspace.status.value.connectedPeerCount],
    false,
  );
  useEffect(() => {
    if (pollCount >= maxPollCount || (result.value ?? result.error) === undefined) return;
    const timer = setTimeout(() => setPollCount(pollCount + 1), POLL_INTERVAL_MILLIS);
    return () => clearTimeout(timer);
  }, [result]);
  return result;
}

function DeviceRow(props: { device: Device; isConnected: boolean; children?: ComponentChildren }) {
  const { id, name, status, lastSeen } = props.device;
  const seenMillis = Date.parse(lastSeen);
  return (
    <li>
      <Icon name="computer" />
      <div class="device">
        <div class="strong">{name}</div>
        {props.children && <div>{props.children}</div>}
        <div class="detail">
          <code title={id}>{id.slice(0, SHORT_ID_LENGTH)}</code>
          {!props.isConnected &&
            (seenMillis > 0 ? ` · Last seen ${formatTime(seenMillis)}` : " · Never seen")}
        </div>
      </div>
      {status === "self" ? (
        <span class="badge">this computer</span>
      ) : (
        props.isConnected && <span class="badge success">connected</span>
      )}
    </li>
  );
}

export function ComputerList({ workspace }: { workspace: Workspace }) {
  const result = usePolledQuery(workspace, () =>
    workspace.api.getStatus({ query: { detail: true } }),
  );
  const { devices = [], members = [] } = result.value ?? {};
  const others = devices.filter(({ status }) => status !== "self" && status !== "revoked");
  const membersById = new Map(members.toReversed().map((member) => [member.id, member]));
  return (
    <section aria-label="Computers">
      <h3 class="list-heading">{formatCount(others.length, "other computer")}</h3>
      <QueryStatus result={result} />
      <ul class="people">
        {others.map((device) => {
          const member = membersById.get(device.id);
          const names = workspace.presence.people.value
            .filter((person) => person.deviceId === member?.deviceId)
            .map(({ name }) => name);
          return (
            <DeviceRow key={device.id} device={device} isConnected={member?.connected ?? false}>
              {names.length > 0 && `Used by ${formatNames([...new Set(names)])}`}
            </DeviceRow>
          );
        })}
      </ul>
      {result.value && <SiteList status={result.value} />}
      <ExchangeFiles workspace={workspace} devices={others} />
    </section>
  );
}

function HolderGroup(props: { title: string; holders: Holder[]; explanation?: string }) {
  if (props.holders.length === 0) return null;
  return (
    <section aria-label={props.title}>
      <h3 class="list-heading">
        {props.title} ({props.holders.length})
      </h3>
      {props.explanation && <div class="detail">{props.explanation}</div>}
      <ul class="people">
        {props.holders.map((holder) => (
          <DeviceRow key={holder.id} device={holder} isConnected={holder.reachable}>
            {holder.copyCount > 1 &&
              `Its data directory has ${holder.copyCount} copies, and each must confirm. `}
            {holder.holds && holder.fetching && "Some older edits or pictures had not arrived."}
          </DeviceRow>
        ))}
      </ul>
    </section>
  );
}

export function HolderList({ workspace, edit }: { workspace: Workspace; edit: string }) {
  const result = usePolledQuery(
    workspace,
    () => workspace.api.requestJson<{ devices: Holder[] }>("GET", `/edits/${edit}/holders`),
    MAX_HOLDER_POLL_COUNT,
  );
  const devices = result.value?.devices ?? [];
  const holders = devices.filter(({ holds }) => holds);
  const selectOthers = (isReachable: boolean) =>
    devices.filter(({ holds, reachable }) => !holds && reachable === isReachable);
  return (
    <>
      <QueryStatus result={result} />
      {result.value && (
        <div class="holder-summary" role="status">
          <strong>
            {holders.length} of {formatCount(devices.length, "computer")}
          </strong>
          <meter aria-label="Computers that have it" value={holders.length} max={devices.length} />
        </div>
      )}
      <div class="holder-list">
        <HolderGroup title="Does not have it yet" holders={selectOthers(true)} />
        <HolderGroup
          title="Not confirmed"
          explanation="Out of reach, and not known to have received it."
          holders={selectOthers(false)}
        />
        <HolderGroup title="Has it" holders={holders} />
      </div>
    </>
  );
}
