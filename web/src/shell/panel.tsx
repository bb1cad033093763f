import { untracked, useSignalEffect } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import { ApprovalPanel } from "./control/approvals";
import { CommentList } from "./control/comments";
import { preferences } from "./state/preferences";
import { ReleaseList } from "./publish/releases";
import { Icon, IconButton } from "./widgets/icon";
import type { Workspace } from "./state/workspace";
import { ConflictList } from "./review/conflict-list";
import { EditList } from "./review/edits";
import { NodeHistory } from "./review/history";
import { MemoryArea } from "./review/memory";

import { PeopleList } from "./review/people";
import { FindAndReplace } from "./review/replace";
import { UnreadChanges } from "./review/unread";

const TOP_BAR_PANELS = [
  {
    name: "conflicts",
    icon: "conflict",
    label: "Conflicts",
    title: "Conflicts",
    Content: ConflictList,
  },
  {
    name: "changes",
    icon: "sync",
    label: "Changes",
    title: "Changes by others",
    Content: UnreadChanges,
  },
  {
    name: "memory",
    icon: "archive",
    label: "Memory area",
    title: "Memory area",
    Content: MemoryArea,
  },
  { name: "history", icon: "clock", label: "History", title: "History", Content: NodeHistory },
  {
    name: "people",
    icon: "people",
    label: "People",
    title: "People and computers",
    Content: PeopleList,
  },
  { name: "edits", icon: "undo", label: "Edits", title: "Edits by everyone", Content: EditList },
  {
    name: "replace",
    icon: "replace",
    label: "Replace",
    title: "Find and replace",
    Content: FindAndReplace,
  },
  { name: "releases", icon: "tag", label: "Releases", title: "Releases", Content: ReleaseList },
] as const;

/** The buttons of the further ones are above the page. */
export const PANELS = [
  ...TOP_BAR_PANELS,
  { name: "comments", title: "Comments", Content: CommentList },
  { name: "approvals", title: "Approval", Content: ApprovalPanel },
] as const;

export function PanelButtons({ workspace }: { workspace: Workspace }) {
  const { panel, feedback } = workspace;
  const { offlineEndMillis } = workspace.monitor;
  const announcedPeriod = useRef("");
  useSignalEffect(() => {
    const period = String(offlineEndMillis.value ?? "");
    if (period === "" || period === preferences.seenOfflinePeriod.value) return;
    preferences.unreadOfflinePeriod.value = period;
    if (panel.value === "changes") {
      preferences.seenOfflinePeriod.value = period;
      return;
    }
    if (announcedPeriod.current === period) return;
    announcedPeriod.current = period;
    return untracked(() =>
      feedback.showNotice({
        key: "offline-changes",
        message: "Others changed the manual while you were offline.",
        action: { label: "See what changed", run: () => void (panel.value = "changes") },
      }),
    );
  });
  const counts = new Map([
    ["conflicts", workspace.conflictCount.value],
    ["people", workspace.presence.people.value.length],
  ]);
  const hasUnseenChanges = preferences.unreadOfflinePeriod.value !== "";
  return (
    <div class="panel-buttons" role="group" aria-label="Review">
      {TOP_BAR_PANELS.map(({ name, icon, label }, index) => (
        <button
          class="button quiet"
          title={`${label} (Alt+${index + 1})`}
          aria-pressed={panel.value === name}
          onClick={() => workspace.togglePanel(name)}
        >
          <Icon name={icon} />
          <span class="panel-label">{label}</span>
          {!!counts.get(name) && (
            <span class={`badge ${name}`}>{counts.get(name)!.toLocaleString("en")}</span>
          )}
          {name === "changes" && hasUnseenChanges && <span class="badge accent">new</span>}
        </button>
      ))}
    </div>
  );
}

export function ReviewPanel({ workspace }: { workspace: Workspace }) {
  const reference = useRef<HTMLElement>(null);
  const panel = PANELS.find(({ name }) => name === workspace.panel.value);
  useLayoutEffect(() => {
    if (!panel) return;
    const opener = document.activeElement as HTMLElement | null;
    reference.current!.focus();
    return () => {
      const focused = document.activeElement;
      if (focused === document.body || focused?.closest("#review-panel")) opener?.focus();
    };
  }, [panel]);
  if (!panel) return null;
  const close = () => (workspace.panel.value = null);
  return (
    <aside
      ref={reference}
      id="review-panel"
      class="review-panel"
      aria-label={panel.title}
      tabIndex={-1}
      onKeyDown={({ key }) => key === "Escape" && close()}
    >
      <header class="pane-header">
        <h2>{panel.title}</h2>
        <IconButton icon="close" label="Close the panel" onClick={close} />
      </header>
      <div class="review-content">
        <panel.Content workspace={workspace} />
      </div>
    </aside>
  );
}
