import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import type { PeerStatus } from "../api/types";
import { Icon, type IconName } from "./widgets/icon";
import { formatCount } from "./state/wording";
import type { Workspace } from "./state/workspace";

type Tone = "success" | "warning" | "danger" | "neutral";

function Indicator(props: {
  id: string;
  icon: IconName;
  tone: Tone;
  state?: string;
  children: ComponentChildren;
}) {
  return (
    <span class={`indicator ${props.tone}`} data-testid={props.id} data-state={props.state}>
      <Icon name={props.icon} />
      {props.children}
    </span>
  );
}

function SaveIndicator({ workspace }: { workspace: Workspace }) {
  const { unsavedCount, error } = workspace.saveState.value;
  if (unsavedCount === 0) {
    return (
      <Indicator id="save-state" icon="check" tone="success" state="saved">
        Saved on this computer
      </Indicator>
    );
  }
  const isDisconnected = workspace.monitor.connection.value !== "connected";
  if (error === undefined && !isDisconnected) {
    return (
      <Indicator id="save-state" icon="sync" tone="neutral" state="saving">
        Saving…
      </Indicator>
    );
  }
  const copyText = () => navigator.clipboard.writeText(workspace.getUnsavedText());
  return (
    <Indicator id="save-state" icon="warning" tone="danger" state="stalled">
      <span role="alert">Not saved yet. {isDisconnected ? "Keep this tab open." : error}</span>
      <button class="link" onClick={() => workspace.feedback.runAction(copyText)}>
        Copy the unsaved text
      </button>
    </Indicator>
  );
}

function formatUnsent({ unsentEditCount, unsentBlobCount }: PeerStatus): string {
  const counts = { edit: unsentEditCount - unsentBlobCount, picture: unsentBlobCount };
  return Object.entries(counts)
    .flatMap(([noun, count]) => (count > 0 ? formatCount(count, noun) : []))
    .join(" and ");
}

function SharingIndicator({ status }: { status: PeerStatus }) {
  if (status.unsentEditCount === 0) {
    return (
      <Indicator id="unsent-count" icon="upload" tone="neutral">
        {/* A manual that was just imported has no unsent edits, but no copy either. */}
        {status.connectedPeerCount > 0
          ? "All saved edits are also on another computer"
          : "No edits are waiting to be sent"}
      </Indicator>
    );
  }
  return (
    <Indicator
      id="unsent-count"
      icon="upload"
      tone={status.connectedPeerCount > 0 ? "neutral" : "warning"}
    >
      {formatUnsent(status)} not yet on another computer
    </Indicator>
  );
}

function CatchUpIndicator({
  status: { transfer, catchingUp, backlogIdCount = 0 },
}: {
  status: PeerStatus;
}) {
  const peakCount = useRef(0);
  peakCount.current = catchingUp ? Math.max(peakCount.current, backlogIdCount) : 0;
  if (!transfer && !catchingUp) return null;
  const label = transfer
    ? `Downloading ${transfer.part === "live" ? "the manual" : "the memory area"}`
    : "Catching up";
  return (
    <Indicator id="catch-up" icon="sync" tone="neutral">
      {label}
      {transfer ? (
        <progress aria-label={label} value={transfer.receivedBytes} max={transfer.totalBytes} />
      ) : backlogIdCount > 0 ? (
        <progress aria-label={label} value={1 - backlogIdCount / peakCount.current} />
      ) : (
        <progress aria-label={label} />
      )}
    </Indicator>
  );
}

const EXCLUSION_MESSAGES = {
  revoked: "This computer's access was revoked: its edits reach nobody. Ask your administrator.",
  needs_invitation:
    "This computer needs a new invitation: its edits reach nobody. Ask your administrator.",
};

function describeReachability({ online, connectedPeerCount, exclusion }: PeerStatus): string {
  if (exclusion) return EXCLUSION_MESSAGES[exclusion];
  if (!online) return "Working offline";
  if (connectedPeerCount === 0) return "No other computer is reachable";
  return `Connected to ${formatCount(connectedPeerCount, "computer")}`;
}

/** Always visible: what is saved, what has been shared, and who can be reached. */
export function StatusBar({ workspace }: { workspace: Workspace }) {
  const status = workspace.status.value;
  const connection = workspace.monitor.connection.value;
  const isIsolated = !status.online || status.connectedPeerCount === 0;
  const tone = status.exclusion ? "danger" : isIsolated ? "warning" : "neutral";
  return (
    <footer class="status-bar" aria-label="Status">
      <SaveIndicator workspace={workspace} />
      {connection === "disconnected" || connection === "unauthorized" ? (
        <Indicator id="reachability" icon="warning" tone="danger">
          <span role="alert">
            {connection === "disconnected"
              ? "Keel on this computer is not answering. What you type is sent when it is back."
              : "This tab's access has expired. Open the editor link that Keel prints."}
          </span>
        </Indicator>
      ) : (
        <>
          <SharingIndicator status={status} />
          <button class="plain" onClick={() => (workspace.panel.value = "people")}>
            <Indicator id="reachability" icon="computer" tone={tone}>
              <span role="status">{describeReachability(status)}</span>
            </Indicator>
          </button>
          <CatchUpIndicator status={status} />
          {status.missingBlobCount > 0 && (
            <Indicator id="missing-pictures" icon="sync" tone="neutral">
              {formatCount(status.missingBlobCount, "picture")} still to arrive
            </Indicator>
          )}
        </>
      )}
      {status.divergence !== null && (
        <Indicator id="divergence" icon="warning" tone="danger">
          <span role="alert">
            Another computer shows a different manual. Tell your administrator.
          </span>
        </Indicator>
      )}
    </footer>
  );
}
