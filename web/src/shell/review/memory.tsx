import { useState } from "preact/hooks";
import { ApiError } from "../../api/client";
import type { ItemPage, MemoryItem, Operation } from "../../api/types";
import { formatMarkedText } from "../../page/model/marked-text";
import type { CommandBase } from "../state/command-base";
import { findDestination } from "../outline/destination";
import { useQuery } from "../state/use-query";
import { describeType, formatCount, formatOrigin, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import {
  ActionButton,
  EmptyState,
  NodeLink,
  PAGE_SIZE,
  Pager,
  QueryStatus,
} from "../widgets/parts";

/** An entry of a DITA map has its title in an attribute, or in its topic. */
async function loadTitle({ api }: Workspace, item: MemoryItem): Promise<string> {
  if (item.label || item.text || item.nodeCount === 1) return item.label || formatMarkedText(item);
  const { children } = await api.getNode(item.node);
  const [own, ...others] = await api.getLocations([item.node, ...children.slice(0, 2)]);
  const topic = item.type === "section" ? undefined : others.find((other) => other?.isSection);
  return own?.title || (topic?.title ?? "");
}

function MemoryCard(props: { workspace: Workspace; item: MemoryItem; shownTitle: string }) {
  const { workspace, item, shownTitle } = props;
  const { node, match } = item;
  const title = formatTitle({ type: item.type, title: shownTitle });

  async function restoreNode(base: CommandBase, operation: Operation) {
    await workspace.submitEdit(base, [operation]);
    workspace.navigation.navigateTo(node);
    const [found] = match ? await workspace.api.getLocations([match.node]) : [];
    const rest = found && [...found.ancestors, found].find(({ state }) => state === "deleted");
    const caveat = rest
      ? ` “${formatTitle(rest)}” was deleted separately, and is still in the memory area.`
      : "";
    workspace.feedback.showNotice({
      message: `“${title}” is back in the manual.${caveat}`,
      key: "restored",
      isPersistent: caveat !== "",
    });
  }

  async function restoreElsewhere(base: CommandBase) {
    const target = await workspace.feedback.pickNode(`Restore “${title}” into`, true);
    base.includeDestination(node);
    if (target && (await workspace.confirmDestination(target.id))) {
      const [restored] = await workspace.api.getLocations([node]);
      if (restored!.state === "live" && !base.isSubjectChanged) {
        const message = `Nothing was changed: someone has already restored “${title}”.`;
        throw new ApiError(409, "moved", message);
      }
      const parent = await findDestination(workspace.api, restored!, target);
      await restoreNode(base, { op: "move", node, parent });
    }
  }

  return (
    <article class="card" aria-label={title}>
      <h3>
        <NodeLink workspace={workspace} node={node}>
          {title}
        </NodeLink>
      </h3>
      <div class="detail sentence">
        {describeType(item.type)}
        {item.nodeCount > 1 && ` with ${formatCount(item.nodeCount - 1, "item")}`} from{" "}
        {item.path.findLast(Boolean) ?? "the manual"}
      </div>
      {item.timeMillis && <div class="detail">Deleted by {formatOrigin(item)}</div>}
      {match && match.node !== node && (
        <blockquote>{formatMarkedText(match) || match.label}</blockquote>
      )}
      <div class="card-actions">
        <ActionButton
          workspace={workspace}
          action={(base) => restoreNode(base, { op: "restore", node })}
        >
          Restore
        </ActionButton>
        <ActionButton workspace={workspace} action={restoreElsewhere} subject={node}>
          Restore into…
        </ActionButton>
      </div>
    </article>
  );
}

/** Everything that was deleted, the latest first. A title opens the deleted content on the page. */
export function MemoryArea({ workspace }: { workspace: Workspace }) {
  const [text, setText] = useState("");
  const [cursors, setCursors] = useState<string[]>([]);
  const query = { limit: PAGE_SIZE, cursor: cursors.at(-1), q: text.trim() || undefined };
  const result = useQuery(workspace, async () => {
    const page = await workspace.api.requestJson<ItemPage<MemoryItem>>("GET", "/memory", { query });
    const items = page.items.flatMap((item) => (item.nested ? [item.nested, item] : item));
    const titles = await Promise.all(items.map((item) => loadTitle(workspace, item)));
    return { ...page, items, titles };
  }, [cursors, query.q]);
  return (
    <>
      <input
        class="text-field"
        type="search"
        aria-label="Search deleted content"
        placeholder="Search deleted content"
        value={text}
        onInput={(event) => {
          setText(event.currentTarget.value);
          setCursors([]);
        }}
      />
      <QueryStatus result={result} />
      {result.value?.items.length === 0 && (
        <EmptyState
          icon="archive"
          title={query.q ? "No deleted content matches" : "The memory area is empty"}
        >
          Whatever anyone deletes is kept here, whole, and can be restored at any time.
        </EmptyState>
      )}
      {result.value?.items.map((item, index) => (
        <MemoryCard
          key={item.node}
          workspace={workspace}
          item={item}
          shownTitle={result.value!.titles[index]!}
        />
      ))}
      <Pager
        cursors={cursors}
        next={result.value?.next}
        items={result.value?.items}
        onChange={setCursors}
      />
    </>
  );
}
