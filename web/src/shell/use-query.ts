import { useEffect, useState } from "preact/hooks";
import { RefreshLoop } from "../scheduling";
import { describeError } from "./wording";
import type { Workspace } from "./workspace";

const REFRESH_INTERVAL_MILLIS = 1500;

export interface QueryResult<Value> {
  /** The latest result, which may be that of earlier `inputs` while the next one loads. */
  value?: Value;
  error?: string;
}

/** Runs `load` when `inputs` change and, unless `isLive` is false, after the manual changes. */
export function useQuery<Value>(
  workspace: Workspace,
  load: () => Promise<Value>,
  inputs: unknown[],
  isLive = true,
): QueryResult<Value> {
  const [result, setResult] = useState<QueryResult<Value>>({});
  useEffect(() => {
    let isCurrent = true;
    const loop = new RefreshLoop(async () => {
      if (!isCurrent) return;
      try {
        const value = await load();
        if (isCurrent) setResult({ value });
      } catch (error) {
        if (isCurrent) setResult(({ value }) => ({ value, error: describeError(error) }));
        throw error;
      }
    }, REFRESH_INTERVAL_MILLIS);
    const refresh = () => isLive && loop.requestRefresh();
    const unsubscribeEvents = workspace.events.subscribe({ onEdit: refresh, onReset: refresh });
    // A subscription to a signal also runs at once, which starts the first load.
    const unsubscribeSaves = workspace.savedEditCount.subscribe(() => loop.requestUrgentRefresh());
    return () => {
      isCurrent = false;
      unsubscribeEvents();
      unsubscribeSaves();
    };
  }, inputs);
  return result;
}
