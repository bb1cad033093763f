import { useEffect, useState } from "preact/hooks";
import type { RequestOptions } from "../../api/client";
import { PRESENT_STATE, createStateQuery, type RenderedSection } from "../../api/release-types";
import { useQuery, type QueryResult } from "../state/use-query";
import type { Workspace } from "../state/workspace";
import type { StateView } from "../state/viewer-route";

const PICTURE_POLL_MILLIS = 2000;
const IMAGE_WITHOUT_SOURCE = /<img(?![^>]* src=)/;

/**
 * Reads `path`, again for each `attempt`, and for the current draft after edits. While that loads,
 * the result is the previous reply only if `query` is the same, so the content of one state
 * never appears under the name of another.
 */
export function useRequest<Value>(
  workspace: Workspace,
  path: string,
  query: RequestOptions["query"],
  attempt = 0,
): QueryResult<Value> {
  const key = JSON.stringify(query);
  const { value, error } = useQuery(
    workspace,
    async () => ({ key, reply: await workspace.api.requestJson<Value>("GET", path, { query }) }),
    [path, key, attempt],
    query?.asOf === PRESENT_STATE.asOf,
  );
  return { value: value?.key === key && !error ? value.reply : undefined, error };
}

/** Reads the section again while it lacks a picture. */
export function useSection(workspace: Workspace, { state, baseline, node, hull }: StateView) {
  const path = `/sections/${encodeURIComponent(node)}`;
  const [attempt, setAttempt] = useState(0);
  const result = useRequest<RenderedSection>(
    workspace,
    path,
    { ...createStateQuery(state, baseline), hull },
    attempt,
  );
  useEffect(() => {
    if (!IMAGE_WITHOUT_SOURCE.test(result.value?.html ?? "")) return;
    const timer = setTimeout(() => setAttempt((count) => count + 1), PICTURE_POLL_MILLIS);
    return () => clearTimeout(timer);
  }, [result.value]);
  return result;
}
