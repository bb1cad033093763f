import { useEffect, useState } from "preact/hooks";
import { PRESENT_STATE, type RenderedSection } from "../../api/release-types";
import type { NodeId, NodeSummary } from "../../api/types";
import { QueryStatus } from "../widgets/parts";
import { saveFile } from "../widgets/save-file";
import { describeError, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import {
  createExportQuery,
  isRenderedFormat,
  printDocument,
  TOO_LONG_MESSAGE,
} from "../state/printing";
import { BaselineSelect, formatState, StateSelect, useReleases } from "./states";
import { HullSelect } from "./hulls";
import { useSection } from "./use-request";
import type { StateView } from "../state/viewer-route";

/**
 * One XML file of a DITA map or an S1000D publication is valid in no schema, so it is not offered.
 * Nor is JSON Lines for a part of a section, since it would lack the warnings before that part.
 */
function listOutputs(isMultiFile: boolean, isSection: boolean): [value: string, label: string][] {
  const exact: [string, string][] = isSection ? [["jsonl", "Exact data (JSON Lines)"]] : [];
  const singleFile: [string, string][] = isMultiFile ? [] : [["xml", "XML document"]];
  return [
    ["print", "Printer"],
    ["pdf", "PDF volume, with contents and bookmarks"],
    ["html", "Web page (HTML)"],
    ["site", "Web site with search, for a tablet (zip)"],
    ...singleFile,
    ["zip", "XML files with pictures (zip)"],
    ...exact,
  ];
}

/** Returns what can be exported, from the whole manual down to the section's procedures. */
function listScopes({ section, procedures }: RenderedSection): NodeSummary[] {
  const ancestors = section.ancestors.filter(({ isSection }, index) => isSection || index === 0);
  return [...ancestors, section, ...procedures];
}

/** The content of the dialog that prints or downloads a part of any state of the manual. */
export function ExportForm(props: { workspace: Workspace; view: StateView; onDone: () => void }) {
  const { workspace } = props;
  const [view, setView] = useState(props.view);
  const [chosenNode, setChosenNode] = useState<NodeId | null>(null);
  const [chosenOutput, setOutput] = useState("print");
  const [progress, setProgress] = useState<{ isBusy?: boolean; error?: string }>({});
  const [controller] = useState(() => new AbortController());
  useEffect(() => () => controller.abort(), []);
  const releases = useReleases(workspace).value ?? [];
  const result = useSection(workspace, { ...view, baseline: null, hull: undefined });
  const scopes = result.value ? listScopes(result.value) : [];
  const scope =
    scopes.find(({ id }) => id === (chosenNode ?? view.node)) ?? result.value?.section ?? null;
  const outputs = listOutputs(result.value?.isMultiFile ?? false, scope?.isSection ?? true);
  const output = outputs.some(([value]) => value === chosenOutput) ? chosenOutput : "print";
  const format = output === "print" ? "html" : output;

  async function exportScope(node: NodeSummary) {
    const isDraft = view.state.asOf === PRESENT_STATE.asOf;
    if (isDraft && workspace.saveState.value.unsavedCount > 0) {
      return setProgress({
        error: "Your latest changes are not saved yet, so they would be missing.",
      });
    }
    const query = createExportQuery({ ...view, node: node.id }, format);
    const response = await workspace.api.sendRequest("GET", "/export", {
      query,
      signal: controller.signal,
    });
    if (output !== "print") {
      const extension = format === "site" ? "site.zip" : format;
      // An untitled procedure is named by its first step, which may be another hull's.
      const isNamedByStep = view.hull && !node.isSection && node.number === "";
      const title = isNamedByStep
        ? `${formatTitle(result.value!.section)} - procedure`
        : formatTitle(node);
      const name = `${title} - ${formatState(view.state, releases)}${view.hull ? ` - ${view.hull}` : ""}.${extension}`;
      saveFile(await response.blob(), name);
    } else if (!(await printDocument(await response.text()))) {
      return setProgress({ error: TOO_LONG_MESSAGE });
    }
    props.onDone();
  }

  function handleExport(event: Event) {
    event.preventDefault();
    setProgress({ isBusy: true });
    exportScope(scope!).catch((error: unknown) => setProgress({ error: describeError(error) }));
  }

  const isMissing = result.value && (chosenNode ? scope?.id !== chosenNode : !result.value.hasNode);
  const missing = isMissing && "What you opened is not in this version.";
  const error = progress.error ?? result.error ?? missing;
  return (
    <>
      <fieldset class="export-fields" disabled={progress.isBusy}>
        <label class="form-field">
          <span>Content</span>
          <select
            class="text-field"
            value={scope?.id}
            onChange={({ currentTarget }) => setChosenNode(currentTarget.value)}
          >
            {scopes.map((node, index) => (
              <option key={node.id} value={node.id}>
                {index === 0 ? "The whole manual" : formatTitle(node)}
              </option>
            ))}
          </select>
        </label>
        <StateSelect
          label="Version"
          releases={releases}
          value={view.state}
          onChange={(state) => setView({ ...view, state })}
        />
        <HullSelect
          workspace={workspace}
          label="Hull"
          state={view.state}
          value={view.hull}
          onChange={(hull) => setView({ ...view, hull })}
        />
        <label class="form-field">
          <span>Output</span>
          <select
            class="text-field"
            value={output}
            onChange={({ currentTarget }) => setOutput(currentTarget.value)}
          >
            {outputs.map(([value, label]) => (
              <option key={value} value={value}>
                {label}
              </option>
            ))}
          </select>
        </label>
        {isRenderedFormat(format) && releases.length > 0 && (
          <BaselineSelect
            label="Change bars since"
            releases={releases}
            state={view.state}
            value={view.baseline}
            onChange={(baseline) => setView({ ...view, baseline })}
          />
        )}
        {error && <QueryStatus result={{ error }} />}
      </fieldset>
      <footer>
        <button class="button" type="button" onClick={props.onDone}>
          Cancel
        </button>
        <button class="button primary" disabled={!scope || progress.isBusy} onClick={handleExport}>
          {progress.isBusy ? "Preparing…" : output === "print" ? "Print" : "Download"}
        </button>
      </footer>
    </>
  );
}
