import { h } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { ApiError } from "../../api/client";
import type { ConflictGroup, ConflictSides } from "../../api/review-types";
import type { Conflict, EditOrigin, NodeContent, NodeLocation, Operation } from "../../api/types";
import { formatMarkedText } from "../../page/model/marked-text";
import { sliceMarks } from "../../page/sync/preview";
import { PICTURE_TAG } from "../../page/pictures/element";
import { formatPath, HighlightedText } from "../widgets/search";
import { useQuery } from "../state/use-query";
import {
  describeType,
  formatAuthor,
  formatCell,
  formatCount,
  formatTime,
  formatTitle,
} from "../state/wording";
import type { CommandBase } from "../state/command-base";
import type { Workspace } from "../state/workspace";
import { CombinationForm, ComparedText } from "./combination";
import { explainConflict, type Explanation, type Resolution } from "./explain-conflict";
import { ActionButton, NodeLink, NodeLinks, QueryStatus } from "../widgets/parts";

const CONTEXT_LENGTH = 60;
const UNKNOWN_TEXT = "[…]";

const PRIORITY_LABELS = { number: "affects a number", warning: "in a warning", normal: "" };

/** Settles all conflicts of the group in one edit. */
function resolveConflict(
  workspace: Workspace,
  base: CommandBase,
  { members }: ConflictGroup,
  resolution: Resolution,
) {
  const operations = members.map(({ id: conflict }): Operation =>
    "side" in resolution
      ? { op: "resolve", conflict, side: resolution.side }
      : { op: "dismiss", conflict },
  );
  return workspace.submitEdit(base, [
    ...operations,
    ...("side" in resolution ? [] : resolution.operations),
  ]);
}

/** Several conflicts with one deletion are one decision: whether it stands. */
function explainDeletion({ members }: ConflictGroup, deleted: NodeLocation): Explanation {
  const thing = describeType(deleted.type);
  const restore = {
    label: `Restore the ${thing}`,
    operations: [{ op: "restore" as const, node: deleted.id }],
  };
  return {
    headline: `Deleted while others worked in it`,
    outcome: `${formatCount(members.length, "change")} had not been seen:`,
    sides: [{ deed: "deleted it" }],
    resolutions:
      deleted.state === "live"
        ? [{ label: "Keep as it is", operations: [] }]
        : [restore, { label: "Leave it deleted", operations: [] }],
  };
}

/** Reads from the history the text that the listed sides lack. */
async function loadSides({ api }: Workspace, conflict: Conflict): Promise<ConflictSides> {
  const listed = { sides: conflict.sides, incompleteSides: [] };
  const hasUnknownText = conflict.sides.some(({ value }) => value?.includes(UNKNOWN_TEXT));
  const mayLackExponent = conflict.sides.some(({ value }) => /\d[-+−]?\d/.test(value ?? ""));
  if (conflict.kind !== "concurrent_text" || !(hasUnknownText || mayLackExponent)) return listed;
  try {
    return await api.requestJson<ConflictSides>("GET", `/conflicts/${conflict.id}/sides`);
  } catch (error) {
    // The history is not read for a deleted paragraph.
    if (error instanceof ApiError && error.code === "unknown_conflict" && !hasUnknownText)
      return listed;
    throw error;
  }
}

async function loadDetails(workspace: Workspace, conflict: Conflict) {
  const { api } = workspace;
  const { sides: wholeSides, incompleteSides } = await loadSides(workspace, conflict);
  const options = { query: { node: conflict.node } };
  const sides = await Promise.all(
    wholeSides.map(async (side) => ({
      ...side,
      ...(await api.requestJson<EditOrigin>("GET", `/edits/${side.entry}/origin`, options)),
    })),
  );
  const ids = [
    conflict.node,
    ...sides.flatMap(({ target, after }) => [target ?? [], after ?? []].flat()),
  ];
  const [locations, node] = await Promise.all([
    api.getLocations(ids, { cells: "true" }),
    conflict.kind === "concurrent_text" ? api.getNode(conflict.node) : null,
  ]);
  return {
    sides,
    incompleteSides,
    locations: new Map(ids.map((id, index) => [id, locations[index] ?? null])),
    content: node ?? undefined,
  };
}

function Subject(props: { conflict: Conflict; location: NodeLocation; content?: NodeContent }) {
  const {
    content,
    conflict: { from = 0, to = 0 },
  } = props;
  if (!content) return <>{formatTitle(props.location)}</>;
  const { text, marks = [] } = content;
  const start = Math.max(0, from - CONTEXT_LENGTH);
  const formatUpTo = (end: number) =>
    formatMarkedText({ text: text.slice(start, end), marks: sliceMarks(marks, start, end) });
  return (
    <>
      {start > 0 && "…"}
      <HighlightedText
        text={formatUpTo(to + CONTEXT_LENGTH)}
        ranges={[[formatUpTo(from).length, formatUpTo(to).length]]}
      />
      {to + CONTEXT_LENGTH < text.length && "…"}
    </>
  );
}

export function ConflictCard({
  workspace,
  conflict,
}: {
  workspace: Workspace;
  conflict: ConflictGroup;
}) {
  const reference = useRef<HTMLElement>(null);
  const [combinedId, setCombinedId] = useState<string>();
  const result = useQuery(
    workspace,
    () => loadDetails(workspace, conflict),
    [JSON.stringify(conflict)],
    ({ locations }, event) => {
      const shown = [...locations.values()].flatMap((node) =>
        node ? [node, ...node.ancestors] : [],
      );
      return !event || event.changes.some(({ node }) => shown.some(({ id }) => id === node));
    },
  );
  const isSelected = workspace.selectedConflict.value === conflict.id;
  useEffect(() => {
    if (isSelected) reference.current?.focus();
  }, [isSelected, result.value === undefined]);
  if (!result.value) return result.error ? <QueryStatus result={result} /> : null;

  const { locations, content, incompleteSides } = result.value;
  const { members, priority } = conflict;
  const deletion =
    members.length > 1 && conflict.kind !== "concurrent_choice"
      ? result.value.sides.find(({ action }) => action === "delete")
      : undefined;
  const origins = deletion ? [deletion] : result.value.sides;
  const location = locations.get(deletion?.target ?? conflict.node);
  const { headline, outcome, sides, resolutions } =
    deletion && location
      ? explainDeletion(conflict, location)
      : explainConflict({ ...conflict, sides: origins }, locations, content);
  const isText = conflict.kind === "concurrent_text";
  const versions =
    isText || conflict.kind === "concurrent_label" ? sides.map(({ value }) => value ?? "") : [];
  const renderButton = (resolution: Resolution) => (
    <ActionButton
      workspace={workspace}
      action={(base) => resolveConflict(workspace, base, conflict, resolution)}
    >
      {resolution.label}
    </ActionButton>
  );
  return (
    <article
      ref={reference}
      class={isSelected ? "card selected" : "card"}
      aria-label={headline}
      tabIndex={-1}
    >
      <h3 class="conflict-headline card-title">
        {headline}
        {priority !== "normal" && <span class="badge warning">{PRIORITY_LABELS[priority]}</span>}
      </h3>
      {location && (
        <>
          <NodeLink workspace={workspace} node={location.id}>
            <Subject conflict={conflict} location={location} content={content} />
          </NodeLink>
          <div class="detail">{formatPath(location, 1)}</div>
          {location.cell && <div class="detail">{formatCell(location.cell)}</div>}
        </>
      )}
      <ul class="conflict-sides">
        {sides.map(({ deed, value, blob, isShown, resolution }, index) => {
          const { author, timeMillis } = origins[index] ?? {};
          return (
            <li>
              <div>
                <strong>{formatAuthor(author)}</strong> {deed}{" "}
                {value !== undefined && (
                  <q>
                    <ComparedText text={value} versions={versions} />
                  </q>
                )}
                {blob && h(PICTURE_TAG, { "data-blob": blob })}
                <div class="detail">
                  {[
                    timeMillis && formatTime(timeMillis),
                    isShown && (location?.state === "deleted" ? "in the memory area" : "shown now"),
                    incompleteSides.includes(index) &&
                      `${UNKNOWN_TEXT} is text that this computer cannot read from its history`,
                  ]
                    .filter(Boolean)
                    .join(" · ")}
                </div>
              </div>
              {resolution && renderButton(resolution)}
            </li>
          );
        })}
      </ul>
      {combinedId === conflict.id ? (
        <CombinationForm
          workspace={workspace}
          conflictId={conflict.id}
          authors={origins.map(({ author }) => formatAuthor(author))}
          versions={versions}
          onCancel={() => setCombinedId(undefined)}
        />
      ) : (
        isText &&
        versions.every((version) => /\S\s+\S/.test(version)) && (
          <div class="card-actions">
            <button class="button" onClick={() => setCombinedId(conflict.id)}>
              Take {sides.length > 2 ? "all" : "both"} changes
              {members.length > 1 && " in the first item"}…
            </button>
          </div>
        )
      )}
      {location?.state === "deleted" && sides.some(({ isShown }) => isShown) && (
        <p class="detail">
          This {describeType(location.type)} is deleted, and stays so whichever you choose.
        </p>
      )}
      {outcome && <p class="detail">{outcome}</p>}
      {members.length > 1 && !deletion && combinedId !== conflict.id && (
        <p class="detail">Your choice applies to {formatCount(members.length, "item")}:</p>
      )}
      {members.length > 1 && (
        <NodeLinks workspace={workspace} nodes={members.map(({ node }) => node)} limit={4} />
      )}
      {resolutions.length > 0 && <div class="card-actions">{resolutions.map(renderButton)}</div>}
    </article>
  );
}
