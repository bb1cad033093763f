import { useState } from "preact/hooks";
import type { EditPage, EditSelection, ListedEdit, RevertPreview } from "../../api/review-types";
import type { NodeId, NodeSummary } from "../../api/types";
import type { CommandBase } from "../state/command-base";
import { useQuery } from "../state/use-query";
import { formatAuthor, formatCount, formatOrigin, formatTime } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { ChangeList, PreviewCard } from "./change-list";
import {
  ActionButton,
  EmptyState,
  MissingEdits,
  NodeLinks,
  Pager,
  QueryStatus,
} from "../widgets/parts";
import { ScopeField, TextField, useDebounced } from "./fields";

function SkippedNodes({ workspace, nodes }: { workspace: Workspace; nodes: NodeId[] }) {
  return (
    <section class="card" aria-label="Kept">
      <h3 class="list-heading">Not reverted: {formatCount(nodes.length, "item")}</h3>
      <p class="detail">
        They were changed later, and may still have what the edits wrote. Correct them by hand.
      </p>
      <NodeLinks workspace={workspace} nodes={nodes} limit={50} />
    </section>
  );
}

function RevertView(props: {
  workspace: Workspace;
  selection: EditSelection;
  onClose: () => void;
}) {
  const { workspace, selection, onClose } = props;
  const result = useQuery(
    workspace,
    async () => ({
      base: workspace.bases.beginCommand(),
      preview: await workspace.api.requestJson<RevertPreview>("POST", "/reverts/preview", {
        body: selection,
      }),
    }),
    [selection],
    false,
  );
  const { preview, base } = result.value ?? {};
  /** The nodes that the saved revert has skipped. */
  const [skipped, setSkipped] = useState<NodeId[]>();
  /** Names the previewed edits, as the filter may select further ones by now. */
  const revertEdits = async (base: CommandBase, { edits }: RevertPreview) => {
    const nodes = await workspace.submitBulkEdit(
      base,
      "/reverts",
      { edits, node: selection.node },
      `Reverted ${formatCount(edits.length, "edit")}.`,
    );
    workspace.feedback.closeActionError();
    if (nodes.length > 0) setSkipped(nodes);
    else onClose();
  };
  const backButton = (
    <button class="button" onClick={onClose}>
      Back
    </button>
  );
  if (skipped) {
    return (
      <>
        <div class="summary-row">{backButton}</div>
        <SkippedNodes workspace={workspace} nodes={skipped} />
      </>
    );
  }
  return (
    <>
      <div class="summary-row">
        {backButton}
        {base && !!preview?.nodeCount && (
          <ActionButton workspace={workspace} isPrimary action={() => revertEdits(base, preview)}>
            Revert {formatCount(preview.edits.length, "edit")}
          </ActionButton>
        )}
      </div>
      <QueryStatus result={result} />
      {preview && (
        <strong role="status">
          {preview.nodeCount > 0
            ? `This changes ${formatCount(preview.nodeCount, "item")} on every computer.`
            : "There is nothing left to revert."}
        </strong>
      )}
      {preview?.complete === false && (
        <MissingEdits>Those that match your filter will not be reverted.</MissingEdits>
      )}
      {!!preview?.skipped.length && <SkippedNodes workspace={workspace} nodes={preview.skipped} />}
      {!!preview?.changes.length && <PreviewCard workspace={workspace} preview={preview} />}
    </>
  );
}

function EditCard(props: { workspace: Workspace; item: ListedEdit; onRevert: () => void }) {
  const { workspace, item } = props;
  const shownCount = new Set(item.changes.map(({ node }) => node)).size;
  return (
    <article class="card" aria-label={formatOrigin(item)}>
      <div class="summary-row">
        <h3>
          {formatAuthor(item.author)} <span class="detail">{formatTime(item.timeMillis)}</span>
        </h3>
        <button class="button" onClick={props.onRevert}>
          Revert…
        </button>
      </div>
      <ChangeList workspace={workspace} changes={item.changes} />
      {item.changes.length === 0 && <p class="detail">It changed nothing that the manual shows.</p>}
      {shownCount > 0 && item.nodeCount > shownCount && (
        <p class="detail">One edit of {formatCount(item.nodeCount, "item")}</p>
      )}
    </article>
  );
}

const MINUTE_MILLIS = 60_000;

const formatInstant = (localTime: string, offsetMillis = 0) =>
  localTime ? new Date(Date.parse(localTime) + offsetMillis).toISOString() : undefined;

/** Everyone's edits, the latest first. Any of them can be reverted after a preview. */
export function EditList({ workspace }: { workspace: Workspace }) {
  const [fields, setFields] = useState({ by: "", since: "", until: "" });
  const [scope, setScope] = useState<NodeSummary>();
  const [selection, setSelection] = useState<EditSelection>();
  const filter = useDebounced({
    by: fields.by.trim() || undefined,
    since: formatInstant(fields.since),
    // The field names a whole minute, and the peer's bound is exclusive.
    until: formatInstant(fields.until, MINUTE_MILLIS),
    node: scope?.id,
  });
  const [position, setPosition] = useState({ filter, cursors: [] as string[] });
  const cursors = position.filter === filter ? position.cursors : [];
  const query = { ...filter, cursor: cursors.at(-1) };
  const result = useQuery(
    workspace,
    () => workspace.api.requestJson<EditPage>("GET", "/edits", { query }),
    [filter, query.cursor],
    cursors.length === 0,
  );
  if (selection)
    return (
      <RevertView
        workspace={workspace}
        selection={selection}
        onClose={() => setSelection(undefined)}
      />
    );

  const { items = [], next, complete } = result.value ?? {};
  const names = [
    ...items.map(({ author }) => author),
    ...workspace.presence.people.value.map(({ name }) => name),
  ];
  const bindField = (name: keyof typeof fields) => ({
    value: fields[name],
    onChange: (value: string) => setFields((current) => ({ ...current, [name]: value })),
  });
  return (
    <>
      <div class="field-grid">
        <TextField label="Person" placeholder="Anyone" suggestions={names} {...bindField("by")} />
        <ScopeField workspace={workspace} value={scope} onChange={setScope} />
        <TextField label="From" isTime {...bindField("since")} />
        <TextField label="Until" isTime {...bindField("until")} />
      </div>
      <QueryStatus result={result} />
      {complete === false && <MissingEdits>They are not in this list.</MissingEdits>}
      {result.value && items.length === 0 && !next && (
        <EmptyState icon="undo" title="No edits">
          Everyone's edits are listed here, and any of them can be reverted.
        </EmptyState>
      )}
      {items.length > 0 && (filter.by ?? filter.since) && (
        <button class="button" onClick={() => setSelection(filter)}>
          Revert all that match…
        </button>
      )}
      {items.map((item) => (
        <EditCard
          key={item.edits[0]}
          workspace={workspace}
          item={item}
          onRevert={() => setSelection({ edits: item.edits, node: filter.node })}
        />
      ))}
      <Pager
        cursors={cursors}
        next={next}
        onChange={(changed) => setPosition({ filter, cursors: changed })}
      />
    </>
  );
}
