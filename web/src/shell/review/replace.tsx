import { useEffect, useRef, useState } from "preact/hooks";
import type { ReplacementPreview } from "../../api/review-types";
import type { NodeId, NodeSummary } from "../../api/types";
import type { CommandBase } from "../state/command-base";
import { useQuery } from "../state/use-query";
import { formatCount } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { PreviewCard } from "./change-list";
import { ActionButton, EmptyState, NodeLinks, QueryStatus } from "../widgets/parts";
import { ScopeField, TextField, useDebounced } from "./fields";

const MAX_HIT_COUNT = 1000;
const MAX_PHRASE_LENGTH = 490;

/** Returns the nodes that print `find` although their stored title and text lack it. */
async function findDerivedNodes(
  { api }: Workspace,
  { find, matchCase, node }: { find: string; matchCase: boolean; node?: NodeId },
): Promise<NodeId[]> {
  if (!find.trim() || find.length > MAX_PHRASE_LENGTH) return [];
  const foldCase = (text: string) => (matchCase ? text : text.toLowerCase());
  const hasMatch = (text: string) => foldCase(text).includes(foldCase(find));
  return (await api.searchManual(`"${find}"`, MAX_HIT_COUNT)).items
    .filter((hit) => !node || [hit, ...hit.ancestors].some(({ id }) => id === node))
    .filter(({ matches, excerpt }) => matches.length === 0 && hasMatch(excerpt))
    .filter(({ isSection, label, title }) => !(isSection && hasMatch(label ?? title)))
    .map(({ id }) => id);
}

/** Replaces a text in one edit. The button acts only on what the preview shows. */
export function FindAndReplace({ workspace }: { workspace: Workspace }) {
  const form = useRef<HTMLDivElement>(null);
  useEffect(() => form.current?.querySelector("input")?.focus(), []);
  const [fields, setFields] = useState({
    find: "",
    replace: "",
    matchCase: true,
    wholeWord: false,
  });
  const [scope, setScope] = useState<NodeSummary>();
  const request = { ...fields, node: scope?.id };
  const body = useDebounced(request);
  const result = useQuery(
    workspace,
    async () => ({
      body,
      base: workspace.bases.beginCommand(),
      preview: body.find
        ? await workspace.api.requestJson<ReplacementPreview>("POST", "/replacements/preview", {
            body,
          })
        : null,
      derivedNodes: await findDerivedNodes(workspace, body),
    }),
    [body],
    false,
  );
  const { preview, base } = result.value ?? {};
  const derivedNodes = (result.value?.derivedNodes ?? []).filter(
    (id) => !preview?.changes.some(({ node }) => node === id),
  );
  const isCurrent = JSON.stringify(result.value?.body) === JSON.stringify(request);
  const updateFields = (update: Partial<typeof fields>) =>
    setFields((current) => ({ ...current, ...update }));
  const renderOption = (name: "matchCase" | "wholeWord", label: string) => (
    <label class="option">
      <input
        type="checkbox"
        checked={fields[name]}
        onChange={() => updateFields({ [name]: !fields[name] })}
      />
      {label}
    </label>
  );
  const replaceAll = async (base: CommandBase, { matchCount, matchDigest }: ReplacementPreview) => {
    await workspace.submitBulkEdit(
      base,
      "/replacements",
      { ...body, matchDigest },
      `Replaced ${formatCount(matchCount, "occurrence")} of “${body.find}”.`,
    );
    workspace.feedback.closeActionError();
    updateFields({ find: "", replace: "" });
  };
  return (
    <>
      <div class="field-grid" ref={form}>
        <TextField label="Find" value={fields.find} onChange={(find) => updateFields({ find })} />
        <TextField
          label="Replace with"
          value={fields.replace}
          onChange={(replace) => updateFields({ replace })}
        />
        {renderOption("matchCase", "Match case")}
        {renderOption("wholeWord", "Whole words")}
        <ScopeField workspace={workspace} value={scope} onChange={setScope} />
      </div>
      {result.error && <QueryStatus result={result} />}
      {derivedNodes.length > 0 && (
        <section class="card" aria-label="Generated occurrences">
          <p>
            These items show “{result.value?.body.find}” through markup, a reference or reused
            content. Replace changes only stored words, so they change only if their source does.
          </p>
          <NodeLinks workspace={workspace} nodes={derivedNodes} limit={4} />
        </section>
      )}
      {preview?.matchCount === 0 && derivedNodes.length === 0 && (
        <EmptyState icon="search" title="Nothing to replace">
          No title or text here has “{result.value?.body.find}”.
        </EmptyState>
      )}
      {base && !!preview?.matchCount && (
        <>
          <div class="summary-row">
            <strong role="status">
              {formatCount(preview.matchCount, "occurrence")} in{" "}
              {formatCount(preview.nodeCount, "item")}
            </strong>
            <ActionButton
              workspace={workspace}
              isPrimary
              isDisabled={!isCurrent}
              action={() => replaceAll(base, preview)}
            >
              Replace all
            </ActionButton>
          </div>
          <PreviewCard workspace={workspace} preview={preview} />
        </>
      )}
    </>
  );
}
