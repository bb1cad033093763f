/** The read-only view of a release, of a date, or of a comparison. It replaces the editor. */
import { useLayoutEffect, useMemo, useRef } from "preact/hooks";
import type { Release, RenderedSection } from "../api/release-types";
import type { NodeId } from "../api/types";
import { Notices } from "./dialogs";
import { EmptyState } from "./widgets/parts";
import { Search } from "./widgets/search";
import { Splitter } from "./widgets/splitter";
import { Icon } from "./widgets/icon";
import { formatTime, formatTitle } from "./state/wording";
import type { Workspace } from "./state/workspace";
import { Comparison } from "./publish/comparison";
import { HullSelect } from "./publish/hulls";
import { showDocument } from "./state/printing";
import {
  BaselineSelect,
  formatState,
  formatStateKey,
  StateSelect,
  useReleases,
} from "./publish/states";
import { useSection } from "./publish/use-request";
import type { StateView } from "./state/viewer-route";

/** Precedes the node id in the id of an element. */
const ANCHOR_PREFIX = "keel-";

interface ViewerProps {
  workspace: Workspace;
  view: StateView;
}

function ViewerBar({ workspace, view, releases }: ViewerProps & { releases: Release[] }) {
  const { viewer, feedback } = workspace;
  const stateKey = `${formatStateKey(view.state)} ${view.hull}`;
  const scope = useMemo(
    () => ({ api: workspace.api.withQuery({ ...view.state, hull: view.hull }) }),
    [stateKey],
  );
  return (
    <header class="top-bar viewer-bar">
      <button class="button" onClick={() => viewer.openView(null)}>
        <Icon name="back" />
        {workspace.account.canEdit.value ? "Back to editing" : "Show the draft"}
      </button>
      <Search
        key={stateKey}
        workspace={scope}
        fieldId="search-field"
        label={`Search ${formatState(view.state, releases)}`}
        onSelect={({ id }) => {
          document.getElementById("search-field")!.blur();
          viewer.openView({ ...view, node: id });
        }}
      />
      <StateSelect
        label="Show"
        releases={releases}
        value={view.state}
        onChange={(state) => viewer.openView({ ...view, state })}
      />
      <BaselineSelect
        label="Changes since"
        releases={releases}
        state={view.state}
        value={view.baseline}
        onChange={(baseline) => viewer.openView({ ...view, baseline })}
      />
      <HullSelect
        workspace={workspace}
        label="Hull"
        state={view.state}
        value={view.hull}
        onChange={(hull) => viewer.openView({ ...view, hull })}
      />
      <button class="button" onClick={() => feedback.openDialog({ kind: "export", view })}>
        <Icon name="printer" />
        Print or export
      </button>
    </header>
  );
}

interface SectionProps {
  reply: RenderedSection;
  onOpen: (node: NodeId) => void;
}

function Contents({ reply, onOpen }: SectionProps) {
  const reference = useRef<HTMLElement>(null);
  useLayoutEffect(() => {
    reference.current!.querySelector("[aria-current]")?.scrollIntoView({ block: "nearest" });
  }, [reply]);
  return (
    <nav ref={reference} class="viewer-contents" aria-label="Contents">
      {reply.contents.map((entry) => (
        <button
          key={entry.id}
          class="plain"
          style={{ "--depth": Math.max(0, entry.depth - 1) }}
          title={formatTitle(entry)}
          aria-current={entry.id === reply.section.id ? "page" : undefined}
          onClick={() => onOpen(entry.id)}
        >
          <span class="outline-number">{entry.number}</span> {formatTitle({ ...entry, number: "" })}
        </button>
      ))}
    </nav>
  );
}

function Sheet({ reply, node, onOpen }: SectionProps & { node: NodeId }) {
  const reference = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => void showDocument(reference.current!, reply.html), [reply.html]);
  useLayoutEffect(() => {
    const host = reference.current!;
    const target = host.shadowRoot!.getElementById(ANCHOR_PREFIX + node);
    if (!target || node === reply.section.id) return host.scrollTo(0, 0);
    target.scrollIntoView({ block: "center" });
    target.animate({ backgroundColor: ["#fde9a8", "transparent"] }, 2000);
  }, [reply.section.id, node]);

  function handleClick(event: MouseEvent) {
    const link = event.composedPath().find((target) => target instanceof HTMLAnchorElement);
    const address = link?.getAttribute("href");
    if (!address) return;
    event.preventDefault();
    if (address.startsWith(`#${ANCHOR_PREFIX}`)) onOpen(address.slice(1 + ANCHOR_PREFIX.length));
    else if (!address.startsWith("#")) open(address, "_blank", "noopener");
  }
  return (
    <div
      ref={reference}
      id="viewer-sheet"
      class="viewer-sheet"
      data-section={reply.section.id}
      tabIndex={0}
      onClick={handleClick}
    />
  );
}

/** Says why the shown release is not the one in force. `releases` has the latest first. */
function ReleaseWarning({ workspace, view, releases }: ViewerProps & { releases: Release[] }) {
  const shown = releases.find(({ id }) => id === view.state.release);
  if (!shown) return null;
  const needsSigner = workspace.account.state.value?.isRequired;
  const current = releases.find(
    ({ signer, withdrawal }) => !withdrawal && (signer !== null || !needsSigner),
  );
  const isSuperseded = current && releases.indexOf(current) < releases.indexOf(shown);
  const { withdrawal } = shown;
  if (!withdrawal && !isSuperseded) return null;
  return (
    <div class={withdrawal ? "release-warning withdrawn" : "release-warning"} role="alert">
      {withdrawal
        ? `Do not use this release. ${withdrawal.author} withdrew it ${formatTime(withdrawal.timeMillis)}: ${withdrawal.reason}`
        : "A later release has been issued."}
      {current && (
        <button
          class="button"
          onClick={() => workspace.viewer.openView({ ...view, state: { release: current.id } })}
        >
          Open {formatState({ release: current.id }, releases)}
        </button>
      )}
    </div>
  );
}

export function Viewer({ workspace, view }: ViewerProps) {
  const releases = useReleases(workspace).value ?? [];
  const { value: reply, error } = useSection(workspace, view);
  const title =
    formatState(view.state, releases) + (view.hull ? `, for hull ${view.hull} only` : "");
  const openNode = (node: NodeId) => workspace.viewer.openView({ ...view, node });
  return (
    <>
      <ViewerBar workspace={workspace} view={view} releases={releases} />
      <div class="shell-body">
        <Splitter>{reply && <Contents reply={reply} onOpen={openNode} />}</Splitter>
        <main class="shell-main" aria-label={title}>
          <div class="viewer-banner" role="status">
            <Icon name={view.state.release ? "tag" : "clock"} />
            <strong>{title}</strong>
            <span class="badge">read only</span>
            {workspace.account.state.value?.isRequired &&
              releases.find(({ id }) => id === view.state.release)?.signer === null && (
                <span class="badge warning">unsigned</span>
              )}
            {reply?.isDateAmbiguous && (
              <span>
                The computers’ clocks disagree about this date, so this may have later edits or lack
                earlier ones.
              </span>
            )}
            {reply?.hasNode === false && <span>What you opened is not in this version.</span>}
          </div>
          <ReleaseWarning workspace={workspace} view={view} releases={releases} />
          {reply ? (
            <Sheet reply={reply} node={view.node} onOpen={openNode} />
          ) : (
            <EmptyState
              icon={error ? "warning" : "clock"}
              title={error ? "This version cannot be shown" : "Opening…"}
            >
              {error ?? "A version that must be rebuilt from the history can take a minute."}
            </EmptyState>
          )}
          <Notices workspace={workspace} />
        </main>
        {view.baseline && (
          <Comparison
            key={`${formatStateKey(view.state)} ${formatStateKey(view.baseline)}`}
            workspace={workspace}
            view={view}
            title={`Changes since ${formatState(view.baseline, releases)}`}
            section={reply?.section}
            onOpen={openNode}
          />
        )}
      </div>
    </>
  );
}
