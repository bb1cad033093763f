/**
 * A run of typing: the splices that are made at a caret until anything else moves it. The peer
 * merges a run with a colleague's keys at the same point as if both had been typed offline.
 */
import { createRandomKey } from "../../api/client";
import type { Anchor, Position } from "../model/anchors";
import { hasSameCharacters, sliceRuns } from "../model/runs";
import type { SeenText } from "../sync/intents";
import type { PageSession } from "../sync/session";

export interface TypingRun {
  cursor: string;
  /** Until the first splice: the caret and its text when it was placed. */
  origin?: { anchor: Anchor; seen: SeenText; revision?: string };
}

export function startRun(session: PageSession, anchor: Anchor): TypingRun {
  const node = session.model.nodes.get(anchor.node);
  const cursor = createRandomKey();
  if (!node || anchor.field !== "text") return { cursor };
  const seen = { text: node.text, runs: sliceRuns(node.runs, 0) };
  const revision = session.queue.intents.length > 0 ? undefined : node.revision;
  return { cursor, origin: { anchor: structuredClone(anchor), seen, revision } };
}

/** Returns the origin of `run` if a colleague has since typed a word at its caret, now `anchor`. */
export function findContestedOrigin(
  run: TypingRun,
  anchor: Anchor,
  text: string,
): TypingRun["origin"] {
  const placed = run.origin?.anchor;
  const isContested =
    placed?.node === anchor.node &&
    /\S/.test(text.charAt(anchor.offset)) &&
    hasSameCharacters(getLastCharacter(placed), getLastCharacter(anchor)) &&
    !hasSameCharacters(placed.right, anchor.right);
  return isContested ? structuredClone(run.origin) : undefined;
}

export function isAtPosition(position: Position, node: string, offset: number): boolean {
  return position.node === node && position.field === "text" && position.offset === offset;
}

function getLastCharacter({ left }: Anchor) {
  return left.slice(-1).flatMap((run) => sliceRuns([run], run.length - 1));
}
