/** The inputs that the review panels share. */
import { useEffect, useId, useState } from "preact/hooks";
import type { NodeSummary } from "../../api/types";
import { useQuery } from "../state/use-query";
import { formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";

const MAX_CHAPTER_COUNT = 500;
const DEBOUNCE_MILLIS = 300;

/** Returns the sections of `parent`, each part followed by its chapters. */
async function loadChapters(workspace: Workspace, parent = "root"): Promise<NodeSummary[]> {
  const { children } = await workspace.api.getNode(parent);
  const locations = await workspace.api.getLocations(children.slice(0, MAX_CHAPTER_COUNT));
  const sections = locations.flatMap((location) => (location?.isSection ? [location] : []));
  const lists = sections.map(async (section) => [
    section,
    ...(section.type === "part" ? await loadChapters(workspace, section.id) : []),
  ]);
  return (await Promise.all(lists)).flat();
}

/** Chooses the whole manual, a chapter, or a section around the open one. */
export function ScopeField(props: {
  workspace: Workspace;
  value: NodeSummary | undefined;
  onChange: (scope: NodeSummary | undefined) => void;
}) {
  const { workspace, value } = props;
  const { value: chapters = [] } = useQuery(workspace, () => loadChapters(workspace), [], false);
  const open = workspace.navigation.section.value;
  const path = open ? [...open.ancestors, open].filter(({ isSection }) => isSection) : [];
  const depth = path.findLastIndex((section) => chapters.some(({ id }) => id === section.id));
  const listed = chapters.flatMap((chapter) =>
    chapter.id === path[depth]?.id ? path.slice(depth) : [chapter],
  );
  const scopes = value && !listed.some(({ id }) => id === value.id) ? [value, ...listed] : listed;
  return (
    <label class="field">
      Where
      <select
        class="text-field"
        value={value?.id ?? ""}
        onChange={(event) =>
          props.onChange(scopes.find(({ id }) => id === event.currentTarget.value))
        }
      >
        <option value="">Whole manual</option>
        {scopes.map((scope) => (
          <option key={scope.id} value={scope.id}>
            {formatTitle(scope)}
          </option>
        ))}
      </select>
    </label>
  );
}

export function TextField(props: {
  label: string;
  value: string;
  onChange: (value: string) => void;
  placeholder?: string;
  suggestions?: string[];
  isTime?: boolean;
}) {
  const listId = useId();
  const { label, value, onChange, placeholder, suggestions, isTime } = props;
  const kind = isTime ? ({ type: "datetime-local" } as const) : { list: listId, placeholder };
  return (
    <label class="field">
      {label}
      <input
        class="text-field"
        value={value}
        onInput={(event) => onChange(event.currentTarget.value)}
        {...kind}
      />
      <datalist id={listId}>
        {[...new Set(suggestions)].map((suggestion) => (
          <option value={suggestion} />
        ))}
      </datalist>
    </label>
  );
}

/** Returns `value` once its JSON has stopped changing, so a keystroke starts no request. */
export function useDebounced<Value>(value: Value): Value {
  const [settled, setSettled] = useState(value);
  const json = JSON.stringify(value);
  useEffect(() => {
    if (json === JSON.stringify(settled)) return;
    const timer = setTimeout(() => setSettled(value), DEBOUNCE_MILLIS);
    return () => clearTimeout(timer);
  }, [json]);
  return settled;
}
