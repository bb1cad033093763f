/** The list of hulls, the marking of content for some of them, and the choice of one to read. */
import { useState } from "preact/hooks";
import { createRandomKey } from "../../api/client";
import { createStateQuery, PRESENT_STATE, type ManualState } from "../../api/release-types";
import type { NodeId, NodeSummary } from "../../api/types";
import { useQuery } from "../state/use-query";
import { describeError, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { IconButton } from "../widgets/icon";
import { QueryStatus } from "../widgets/parts";
import { useRequest } from "./use-request";

interface Marking extends NodeSummary {
  /** Empty if the node applies to all hulls. */
  hulls: string[];
  /** False if a filter keeps the node for every hull. */
  isExcludable: boolean;
  /** True for the first block of a numbered step, after its warnings and notes. */
  startsStep: boolean;
}

type SaveChange = (path: string, fields: object) => Promise<boolean>;

function useHulls(workspace: Workspace, state: ManualState): string[] | undefined {
  return useRequest<{ items: string[] }>(workspace, "/hulls", createStateQuery(state, null)).value
    ?.items;
}

/** Is not shown if `state` has no hulls. An undefined `value` stands for all hulls. */
export function HullSelect(props: {
  workspace: Workspace;
  label: string;
  state: ManualState;
  value: string | undefined;
  onChange: (hull: string | undefined) => void;
}) {
  const hulls = new Set(useHulls(props.workspace, props.state));
  if (props.value) hulls.add(props.value);
  if (hulls.size === 0) return null;
  return (
    <label class="form-field">
      <span>{props.label}</span>
      <select
        class="text-field"
        value={props.value ?? ""}
        onChange={({ currentTarget }) => props.onChange(currentTarget.value || undefined)}
      >
        <option value="">All hulls</option>
        {[...hulls].map((hull) => (
          <option key={hull}>{hull}</option>
        ))}
      </select>
    </label>
  );
}

/** The caret's paragraph stands for its row or note, or for the step that it starts. */
function findDefaultMarking(path: Marking[]): Marking | undefined {
  const isUnit = ({ type, number, isSection, title }: Marking, index: number) =>
    /^(row|note|caution|warning)$/.test(type) ||
    (index === 1 && path[0]!.startsStep) ||
    (number !== "" && !isSection && title === path[0]!.title);
  return path.find(isUnit) ?? path[0];
}

function MarkingFields(props: {
  path: Marking[];
  hulls: string[];
  /** `previous` are the hulls that the dialog showed before the user changed any. */
  onSave: (node: NodeId, hulls: string[], previous: string[]) => void;
}) {
  const [chosenNode, setChosenNode] = useState<NodeId>();
  const [choice, setChoice] = useState<{ hulls: string[]; previous: string[] }>();
  const marking = props.path.find(({ id }) => id === chosenNode) ?? findDefaultMarking(props.path);
  if (!marking) return <p>Open a section, or put the caret in a step, to mark it.</p>;
  const previous = choice?.previous ?? marking.hulls;
  const checked = (choice?.hulls ?? marking.hulls).filter((hull) => props.hulls.includes(hull));
  const removedHulls = marking.hulls.filter((hull) => !props.hulls.includes(hull));
  const toggleHull = (hull: string) =>
    setChoice({
      hulls: checked.includes(hull)
        ? checked.filter((other) => other !== hull)
        : [...checked, hull],
      previous,
    });
  return (
    <>
      <label class="form-field">
        <span>Content to mark</span>
        <select
          class="text-field"
          value={marking.id}
          onChange={({ currentTarget }) => {
            setChosenNode(currentTarget.value);
            setChoice(undefined);
          }}
        >
          {props.path.map((node) => (
            <option key={node.id} value={node.id}>
              {node.type}: {formatTitle(node)}
            </option>
          ))}
        </select>
      </label>
      <div class="hull-list" role="group" aria-label="Applies only to">
        Applies only to
        {props.hulls.map((hull) => (
          <label key={hull} class="check-field">
            <input
              type="checkbox"
              checked={checked.includes(hull)}
              onChange={() => toggleHull(hull)}
            />
            {hull}
          </label>
        ))}
      </div>
      <p>
        {removedHulls.length > 0 &&
          `It is marked for the removed ${removedHulls.join(", ")}; Mark replaces that. `}
        {checked.length === 0
          ? "With no hull checked, it applies to all hulls."
          : marking.isExcludable
            ? "The manuals of the other hulls omit it, but keep any warning that can apply to later steps."
            : "This cannot be omitted safely, so the manuals of the other hulls show it with its mark."}
      </p>
      <button
        class="button primary"
        type="button"
        onClick={() => props.onSave(marking.id, checked, previous)}
      >
        Mark
      </button>
    </>
  );
}

function HullList({ hulls, saveChange }: { hulls: string[]; saveChange: SaveChange }) {
  const [name, setName] = useState("");
  async function addHull() {
    if (await saveChange("/hulls", { name: name.trim() })) setName("");
  }
  function handleKey(event: KeyboardEvent) {
    if (event.key !== "Enter") return;
    event.preventDefault();
    void addHull();
  }
  return (
    <div class="hull-list" role="group" aria-label="Hulls of this manual">
      <strong>Hulls of this manual</strong>
      {hulls.map((hull) => (
        <span key={hull}>
          {hull}
          <IconButton
            icon="close"
            label={`Remove ${hull} from the list`}
            onClick={(event) => {
              event.preventDefault();
              void saveChange("/hulls", { name: hull, remove: true });
            }}
          />
        </span>
      ))}
      <span>
        <input
          class="text-field"
          aria-label="New hull"
          placeholder="New hull, such as H-102"
          value={name}
          onInput={({ currentTarget }) => setName(currentTarget.value)}
          onKeyDown={handleKey}
        />
        <button class="button" type="button" disabled={!name.trim()} onClick={() => void addHull()}>
          Add
        </button>
      </span>
    </div>
  );
}

function HullForm(props: { workspace: Workspace; section: NodeId; onDone: () => void }) {
  const { workspace, section, onDone } = props;
  const [error, setError] = useState<string>();
  const [hasMultipleBlocks] = useState(() => workspace.page?.hasMultipleBlocksSelected());
  const [base] = useState(() => workspace.bases.beginCommand());
  const hulls = useHulls(workspace, PRESENT_STATE);
  const markings = useQuery(workspace, async () => {
    const node = (await workspace.page?.getSavedCursor())?.node ?? section;
    const reply = await workspace.api.requestJson<{ items: Marking[] }>(
      "GET",
      `/nodes/${node}/hulls`,
    );
    // The root applies to every hull, and XML has no attributes for a text between two blocks.
    return reply.items.slice(0, -1).filter(({ type }) => !type.startsWith("#"));
  }, [section]);

  const saveChange: SaveChange = async (path, fields) => {
    const headers = { "idempotency-key": createRandomKey() };
    try {
      await workspace.trackEdit(({ author, personalToken }) => {
        const body = { ...fields, author };
        return workspace.api.requestJson<{ edit: string }>("POST", path, {
          body,
          headers,
          personalToken,
        });
      });
      setError(undefined);
      return true;
    } catch (failure) {
      setError(describeError(failure));
      return false;
    }
  };

  async function markNode(node: NodeId, names: string[], previous: string[]) {
    const fields = { hulls: names, previous, baseVersion: await base.formatVersion() };
    if (await saveChange(`/nodes/${node}/hulls`, fields)) onDone();
  }

  const canEdit = workspace.account.canEdit.value;
  return (
    <>
      <div class="export-fields">
        {canEdit && hulls && <HullList hulls={hulls} saveChange={saveChange} />}
        {canEdit && !!hulls?.length && hasMultipleBlocks && (
          <p>
            Several blocks are selected. To mark content, put the caret in one step, row or
            paragraph at a time.
          </p>
        )}
        {canEdit && !!hulls?.length && !hasMultipleBlocks && markings.value && (
          <MarkingFields
            path={markings.value}
            hulls={hulls}
            onSave={(node, names, previous) => void markNode(node, names, previous)}
          />
        )}
        {!canEdit && hulls?.length === 0 && <p>This manual lists no hulls.</p>}
        <HullSelect
          workspace={workspace}
          label="Read the manual of one hull"
          state={PRESENT_STATE}
          value={undefined}
          onChange={(hull) => {
            onDone();
            workspace.viewer.openView({
              state: PRESENT_STATE,
              baseline: null,
              node: section,
              hull,
            });
          }}
        />
        {(error ?? markings.error) && <QueryStatus result={{ error: error ?? markings.error }} />}
      </div>
      <footer>
        <button class="button">Close</button>
      </footer>
    </>
  );
}

export function HullButton({ workspace, section }: { workspace: Workspace; section: NodeId }) {
  const openDialog = () =>
    workspace.feedback.openDialog({
      kind: "form",
      title: "Hulls",
      renderContent: (onDone) => (
        <HullForm workspace={workspace} section={section} onDone={onDone} />
      ),
    });
  return (
    <button
      class="button quiet"
      title="Mark content for some hulls, or read one hull's manual"
      onClick={openDialog}
    >
      Hulls
    </button>
  );
}
