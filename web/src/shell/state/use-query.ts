import { useEffect, useState } from "preact/hooks";
import type { EditEvent } from "../../api/types";
import { RefreshLoop } from "../../api/scheduling";
import { describeError } from "./wording";
import type { Workspace } from "./workspace";

const REFRESH_INTERVAL_MILLIS = 1500;

export interface QueryResult<Value> {
  /** The latest result, which may be that of earlier `inputs` while the next one loads. */
  value?: Value;
  error?: string;
}

/**
 * Runs `load` when `inputs` change and, if `isLive`, after the manual changes. As a function, that
 * gets the latest result and the edit, which is undefined after a reset.
 */
export function useQuery<Value>(
  workspace: Workspace,
  load: () => Promise<Value>,
  inputs: unknown[],
  isLive: boolean | ((value: Value, event?: EditEvent) => boolean) = true,
): QueryResult<Value> {
  const [result, setResult] = useState<QueryResult<Value>>({});
  useEffect(() => {
    let isCurrent = true;
    /** Undefined while a load runs, whose result may lack any edit. */
    let latest: { value: Value } | undefined;
    const loop = new RefreshLoop(async () => {
      if (!isCurrent) return;
      try {
        latest = undefined;
        const value = await load();
        latest = { value };
        if (isCurrent) setResult({ value });
      } catch (error) {
        if (isCurrent) setResult(({ value }) => ({ value, error: describeError(error) }));
        throw error;
      }
    }, REFRESH_INTERVAL_MILLIS);
    const refresh = (event?: EditEvent) => {
      const isDue = typeof isLive === "boolean" ? isLive : !latest || isLive(latest.value, event);
      if (isDue) loop.requestRefresh();
    };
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
