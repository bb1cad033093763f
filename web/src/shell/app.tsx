import { useSignalEffect } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import logoUrl from "../styles/logo.svg";
import { ApprovalButton } from "./control/approvals";
import { CommentButton } from "./control/comments";
import { Dialogs, Notices } from "./dialogs";
import { Guide } from "./guide";
import { handleGlobalKey } from "./keyboard";
import { Outline } from "./outline/view";
import { AccountControls, ReadOnlyBanner } from "./people/account-controls";
import { HullButton } from "./publish/hulls";
import { Viewer } from "./viewer";
import { PanelButtons, ReviewPanel } from "./panel";
import { Search } from "./widgets/search";
import { Splitter } from "./widgets/splitter";
import { StatusBar } from "./status-bar";
import { AvatarGroup } from "./widgets/avatar";
import { Icon, IconButton } from "./widgets/icon";
import { formatTitle } from "./state/wording";
import type { Workspace } from "./state/workspace";

export function StartScreen({ isUnauthorized }: { isUnauthorized: boolean }) {
  return (
    <main class="start-screen">
      <img src={logoUrl} alt="" width={48} height={48} />
      <h1>{isUnauthorized ? "Open Keel with its editor link" : "Waiting for Keel to start"}</h1>
      <p>
        {isUnauthorized
          ? "Keel prints the link when it starts. Open it once in this browser; after that, this address and all links to sections work."
          : "Keel on this computer is not answering. The manual opens as soon as it does."}
      </p>
    </main>
  );
}

function OfflineSwitch({ workspace }: { workspace: Workspace }) {
  const isOffline = !workspace.status.value.online;
  return (
    <button
      class="button quiet offline-switch"
      role="switch"
      aria-checked={isOffline}
      onClick={() => workspace.feedback.runAction(() => workspace.setOnline(isOffline))}
    >
      <span class="switch-track" />
      Work offline
    </button>
  );
}

function TopBar({ workspace }: { workspace: Workspace }) {
  const { feedback, navigation } = workspace;
  return (
    <header class="top-bar">
      <span class="brand">
        <img src={logoUrl} alt="" width={26} height={26} />
        Keel
      </span>
      <Search
        workspace={workspace}
        fieldId="search-field"
        label="Search the manual"
        onSelect={({ id, matches }) => {
          document.getElementById("search-field")!.blur();
          navigation.navigateTo(id, true, matches);
        }}
        onEscape={() => workspace.page?.focusEditor()}
      />
      <PanelButtons workspace={workspace} />
      <span class="divider" />
      <OfflineSwitch workspace={workspace} />
      <IconButton
        icon="help"
        label="Keyboard shortcuts"
        onClick={() => feedback.openDialog({ kind: "help" })}
      />
      <AccountControls workspace={workspace} />
    </header>
  );
}

function LocationBar({ workspace }: { workspace: Workspace }) {
  const section = workspace.navigation.section.value;
  if (!section) return <div class="location-bar" />;
  const neighbors = workspace.presence.people.value.filter(
    (person) => person.section === section.id,
  );
  return (
    <div class="location-bar">
      <nav aria-label="Breadcrumb">
        {section.ancestors.map((ancestor) => (
          <>
            <a href={`#node=${ancestor.id}`}>{formatTitle(ancestor)}</a>
            <Icon name="chevron" />
          </>
        ))}
        <span aria-current="page">{formatTitle(section)}</span>
      </nav>
      <AvatarGroup names={neighbors.map(({ name }) => name)} limit={5} />
      <HullButton workspace={workspace} section={section.id} />
      <ApprovalButton workspace={workspace} section={section.id} />
      <CommentButton workspace={workspace} section={section.id} />
      <IconButton
        icon="printer"
        label="Print or export"
        onClick={() => workspace.openExportDialog(section.id)}
      />
      <IconButton
        icon="link"
        label="Copy a link to this section"
        onClick={() => workspace.feedback.runAction(() => workspace.copyLink(section.id))}
      />
    </div>
  );
}

export function App({ workspace }: { workspace: Workspace }) {
  const pageContainer = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => workspace.attachPage(pageContainer.current!), [workspace]);
  useLayoutEffect(() => {
    const listener = (event: KeyboardEvent) => handleGlobalKey(workspace, event);
    addEventListener("keydown", listener, { capture: true });
    return () => removeEventListener("keydown", listener, { capture: true });
  }, [workspace]);
  useSignalEffect(() => {
    const section = workspace.navigation.section.value;
    document.title = section ? `${formatTitle(section)} – Keel` : "Keel";
  });
  const view = workspace.viewer.view.value;
  return (
    <div class="shell">
      {view ? <Viewer workspace={workspace} view={view} /> : <TopBar workspace={workspace} />}
      {!view && <Guide workspace={workspace} />}
      <div class="shell-body" hidden={view !== null}>
        <Splitter>
          <Outline workspace={workspace} />
        </Splitter>
        <main class="shell-main">
          <LocationBar workspace={workspace} />
          <ReadOnlyBanner workspace={workspace} />
          <div id="page-container" class="page-container" ref={pageContainer} />
          {!view && <Notices workspace={workspace} />}
        </main>
        <ReviewPanel workspace={workspace} />
      </div>
      <StatusBar workspace={workspace} />
      <Dialogs workspace={workspace} />
    </div>
  );
}
