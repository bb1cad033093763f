import { useEffect, useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { NodeLocation, SearchHit, SearchReply } from "../../api/types";
import { parseLink } from "../state/navigation";
import { Icon } from "./icon";
import { describeError, formatCount, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";

const INITIAL_HIT_COUNT = 30;
const MAX_HIT_COUNT = 1000;

/** Renders `text` with the `ranges`, in order of their starts, highlighted. */
export function HighlightedText({ text, ranges }: { text: string; ranges: [number, number][] }) {
  const parts = [];
  let end = 0;
  for (const [from, to] of ranges) {
    if (to <= end) continue;
    parts.push(text.slice(end, from), <mark>{text.slice(Math.max(from, end), to)}</mark>);
    end = to;
  }
  return <>{[...parts, text.slice(end)]}</>;
}

/** Returns the sections around `node`, without the root. */
export function formatPath({ ancestors }: NodeLocation, count = 2): string {
  const sections = ancestors.slice(1).filter(({ isSection }) => isSection);
  return sections.slice(-count).map(formatTitle).join(" › ");
}

async function findHits(
  workspace: SearchProps["workspace"],
  query: string,
  limit: number,
): Promise<SearchReply> {
  const linked = parseLink(query);
  if (linked === null) return workspace.api.searchManual(query, limit);
  const [node] = await workspace.api.getLocations([linked]);
  return {
    items: node ? [{ ...node, excerpt: node.title, highlights: [], matches: [] }] : [],
    hasMore: false,
  };
}

interface SearchProps {
  workspace: Pick<Workspace, "api">;
  fieldId?: string;
  label: string;
  /** The results stay open without focus, as in a dialog. */
  isInline?: boolean;
  sectionsOnly?: boolean;
  onSelect: (hit: SearchHit) => void;
  onEscape?: () => void;
}

/** A combobox over the full text of the manual. A pasted link finds its node. */
export function Search({
  workspace,
  fieldId,
  label,
  isInline,
  sectionsOnly,
  onSelect,
  onEscape,
}: SearchProps) {
  const listId = useId();
  const [request, setRequest] = useState({ query: "", limit: INITIAL_HIT_COUNT });
  const [result, setResult] = useState<SearchReply & { query: string; error?: string }>();
  const [activeIndex, setActiveIndex] = useState(0);
  const [isFocused, setFocused] = useState(false);
  const [isSelectionPending, setSelectionPending] = useState(false);
  const [isLoading, setLoading] = useState(false);
  const answered = useRef(request);

  // One request at a time: keys typed meanwhile are covered by the next. A plain effect would
  // wait for a frame first.
  useLayoutEffect(() => {
    if (isLoading || answered.current === request) return;
    answered.current = request;
    setLoading(true);
    const { query, limit } = request;
    void findHits(workspace, query, limit)
      .catch((error: unknown) => ({ items: [], hasMore: false, error: describeError(error) }))
      .then((reply) => {
        setResult({ ...reply, query });
        setLoading(false);
      });
  }, [request, isLoading]);

  const hits = (result?.items ?? []).filter((hit) => hit.isSection || !sectionsOnly);
  const isCurrent = result?.query === request.query;
  const isOpen =
    (isFocused || isInline === true) && !!result?.query.trim() && !!request.query.trim();
  const canLoadMore = result?.hasMore === true && request.limit < MAX_HIT_COUNT;
  const loadMore = () =>
    setRequest({ ...request, limit: Math.min(MAX_HIT_COUNT, request.limit * 3) });

  // Enter applies to the results of what was typed, also if they arrive after it.
  useEffect(() => {
    if (!isSelectionPending || !isCurrent) return;
    setSelectionPending(false);
    if (hits[activeIndex]) onSelect(hits[activeIndex]);
  }, [isSelectionPending, isCurrent]);

  useEffect(() => {
    document.getElementById(`${listId}-${activeIndex}`)?.scrollIntoView({ block: "nearest" });
  }, [activeIndex]);

  function handleKey(event: KeyboardEvent) {
    if (event.isComposing) return;
    if (event.key === "ArrowDown") {
      if (activeIndex >= hits.length - 2 && canLoadMore && !isLoading) loadMore();
      setActiveIndex(Math.max(0, Math.min(activeIndex + 1, hits.length - 1)));
    } else if (event.key === "ArrowUp") setActiveIndex(Math.max(activeIndex - 1, 0));
    else if (event.key === "Enter") setSelectionPending(request.query !== "");
    else if (event.key === "Escape" && onEscape) onEscape();
    else return;
    event.preventDefault();
  }

  return (
    <div class={isInline ? "search inline" : "search"} role="search">
      <Icon name="search" />
      <input
        id={fieldId}
        class="text-field"
        role="combobox"
        aria-label={label}
        aria-expanded={isOpen}
        aria-controls={listId}
        aria-activedescendant={isOpen && hits.length > 0 ? `${listId}-${activeIndex}` : undefined}
        placeholder={label}
        autocomplete="off"
        maxLength={500}
        value={request.query}
        onInput={(event) => {
          setRequest({ query: event.currentTarget.value, limit: INITIAL_HIT_COUNT });
          setActiveIndex(0);
        }}
        onFocus={(event) => {
          event.currentTarget.select();
          setFocused(true);
          setRequest({ ...request });
        }}
        onBlur={() => setFocused(false)}
        onKeyDown={handleKey}
      />
      {!isInline && !isFocused && <kbd aria-hidden="true">Ctrl K</kbd>}
      {isOpen && result && (
        <div
          class="search-results"
          data-query={result.query}
          onMouseDown={(event) => event.preventDefault()}
        >
          <div id={listId} role="listbox" aria-label="Search results" tabIndex={-1}>
            {hits.map((hit, index) => (
              <Hit
                key={hit.id}
                id={`${listId}-${index}`}
                hit={hit}
                isActive={index === activeIndex}
                onSelect={onSelect}
              />
            ))}
          </div>
          <footer>
            <span role="status">
              {result.error ??
                (hits.length === 0
                  ? "Nothing in the manual matches. The memory area has its own search."
                  : `${result.hasMore ? "First " : ""}${formatCount(hits.length, "result")}`)}
            </span>
            {canLoadMore && (
              <button type="button" class="link" tabIndex={-1} onClick={loadMore}>
                Show more
              </button>
            )}
          </footer>
        </div>
      )}
    </div>
  );
}

function Hit(props: {
  id: string;
  hit: SearchHit;
  isActive: boolean;
  onSelect: (hit: SearchHit) => void;
}) {
  const { hit } = props;
  return (
    <div
      id={props.id}
      role="option"
      aria-selected={props.isActive}
      onClick={() => props.onSelect(hit)}
    >
      <div class={hit.isSection ? "strong" : undefined}>
        {hit.number && `${hit.number} `}
        <HighlightedText text={hit.excerpt} ranges={hit.highlights} />
      </div>
      <div class="detail">{formatPath(hit)}</div>
    </div>
  );
}
