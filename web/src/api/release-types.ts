import type { NodeLocation, NodeSummary } from "./types";

export interface Release {
  /** The edit that issued it. */
  id: string;
  name: string;
  author: string;
  timeMillis: number;
  version: string;
  sha256: string;
  conflictCount: number;
  /** Another release was given the same name concurrently. */
  isAmbiguous: boolean;
  /** This peer has the history that it needs to show the release. */
  isAvailable: boolean;
  /** Null without a valid signature. */
  signer: string | null;
  withdrawal?: { author: string; timeMillis: number; reason: string };
  hasDisputedWithdrawal: boolean;
}

/** A state of the manual, as query parameters. `asOf` is a local date and time, or "now". */
export type ManualState = { release: string; asOf?: never } | { asOf: string; release?: never };

export const PRESENT_STATE: ManualState = { asOf: "now" };

/** Gives a local time the browser's offset, because the peer may be in another time zone. */
function addUtcOffset(time: string | undefined): string | undefined {
  if (time === undefined || !/T[\d:.]+$/.test(time) || Number.isNaN(Date.parse(time))) return time;
  const offsetMinutes = -new Date(time).getTimezoneOffset();
  const digits = new Date(Math.abs(offsetMinutes) * 60_000).toISOString().slice(11, 16);
  return `${time}${offsetMinutes < 0 ? "-" : "+"}${digits}`;
}

/** Returns the query parameters for `state`, with change bars against `baseline`. */
export function createStateQuery(state: ManualState, baseline: ManualState | null) {
  return {
    release: state.release,
    asOf: addUtcOffset(state.asOf),
    sinceRelease: baseline?.release,
    sinceTime: addUtcOffset(baseline?.asOf),
  };
}

/** One section of a state, without its subsections. */
export interface RenderedSection {
  /** Identifies the state, as on a printout. */
  caption: string;
  /** Whether the authors' clocks disagree about the date, and no majority decides. */
  isDateAmbiguous: boolean;
  /** False if the state lacks the requested node, and `section` is an ancestor of it. */
  hasNode: boolean;
  /** Whether the section is in a DITA map or an S1000D publication, which is many files. */
  isMultiFile: boolean;
  section: NodeLocation;
  /** The outline, expanded along the path to `section`. */
  contents: (NodeSummary & { depth: number })[];
  procedures: NodeSummary[];
  html: string;
}
