import type { RequestOptions } from "../../api/client";
import { PRESENT_STATE, createStateQuery, type RenderedSection } from "../../api/release-types";
import { useQuery, type QueryResult } from "../use-query";
import type { Workspace } from "../workspace";
import type { StateView } from "./viewer-route";

/**
 * Reads `path`, and for the current draft again after edits. While that loads,
 * the result is the previous reply only if `query` is the same, so the content of one state
 * never appears under the name of another.
 */
export function useRequest<Value>(
  workspace: Workspace,
  path: string,
  query: RequestOptions["query"],
): QueryResult<Value> {
  const key = JSON.stringify(query);
  const { value, error } = useQuery(
    workspace,
    async () => ({ key, reply: await workspace.api.requestJson<Value>("GET", path, { query }) }),
    [path, key],
    query?.asOf === PRESENT_STATE.asOf,
  );
  return { value: value?.key === key && !error ? value.reply : undefined, error };
}

export function useSection(workspace: Workspace, { state, baseline, node }: StateView) {
  const path = `/sections/${encodeURIComponent(node)}`;
  return useRequest<RenderedSection>(workspace, path, createStateQuery(state, baseline));
}
