/**
 * A run of typing: the splices that are made at a caret until anything else moves it. The peer
 * merges a run with a colleague's keys at the same point as if both had been typed offline.
 */
import { createRandomKey } from "../../api/client";
import { clampOffset, createTextAnchor, findCharacters } from "../model/anchors";
import type { Anchor, Position } from "../model/anchors";
import { getSibling, hasTextConflict, type PageModel, type PageNode } from "../model/page-model";
import { findRanges, hasSameCharacters, sliceRuns, type Run } from "../model/runs";
import { isLocalId, type Change, type SeenText } from "../sync/intents";
import type { PageSession } from "../sync/session";
import type { LeadingLine } from "./leading-line";

interface SeenCaret {
  anchor: Anchor;
  seen: SeenText;
}

export interface TypingRun {
  cursor: string;
  /** The time of the latest splice, or before the first, that of a colleague's typing at the caret. */
  changeMillis?: number;
  /** Whether the caret was at the end of its text, before what colleagues have typed since. */
  isAtEnd?: boolean;
  /** Until text arrives in the node: the deleted character behind which the caret ended its text. */
  deletedEndKey?: Run[];
  /** Until the first splice: the caret and its text before that typing. */
  origin?: SeenCaret & { revision?: string };
  /** The caret and its text after the latest splice, without what colleagues have typed since. */
  ownVersion?: SeenCaret;
  /** Whether the previous page lacked the character before the caret of `ownVersion`. */
  wasHidden?: boolean;
  /** The latest splice's cursor and resulting text, if it ended in a word or only deleted. It outlasts a pause. */
  unfinishedWord?: { cursor: string; text: string; isDeletion: boolean };
  /** Present if the first key was at the start of a text. It outlasts a pause. */
  leadingLine?: LeadingLine;
}

/** This long after a colleague's last key at the caret, the user has seen the result. */
const REACTION_MILLIS = 1000;

/** After a longer pause, the user types in the text that the page shows. */
export const MAX_PAUSE_MILLIS = 3000;

/** Returns the run after a splice of `cursor` that inserted `inserted` and gave `text`. */
export function continueRun(cursor: string, inserted: string, text: string): TypingRun {
  // After a pause, a digit must not extend a number that the page hides.
  const isDeletion = inserted === "";
  const unfinishedWord =
    isDeletion || /[^\s\p{N}]$/u.test(inserted) ? { cursor, text, isDeletion } : undefined;
  return { cursor, changeMillis: Date.now(), unfinishedWord };
}

/**
 * Returns the run that a splice of `node` from `from` to `to` belongs to, or undefined for a new
 * one. In a disputed word, the rest of the user's word must not go into the colleague's side.
 */
export function resumeRun(
  run: TypingRun,
  node: PageNode,
  from: number,
  to: number,
): TypingRun | undefined {
  const word = run.unfinishedWord;
  // While the page shows no change, the peer may already have a conflict.
  if (
    word &&
    from === to &&
    (hasTextConflict(node, to) ? !word.isDeletion : node.text === word.text)
  )
    return { cursor: word.cursor, ownVersion: run.ownVersion };
  return isExpired(run) ? undefined : run;
}

/** Returns the caret and the text that `splice` gives its author. */
export function computeOwnVersion(
  splice: Extract<Change, { kind: "splice" }>,
): SeenCaret | undefined {
  const { anchor, seen, removed, source, text } = splice;
  if (!seen) return undefined;
  const to = removed.reduce((sum, { length }) => sum + length, anchor.offset);
  const runs = [
    ...sliceRuns(seen.runs, 0, anchor.offset),
    ...(text === "" ? [] : [{ source, start: 0, length: text.length }]),
    ...sliceRuns(seen.runs, to),
  ];
  return {
    anchor: createTextAnchor(anchor.node, runs, anchor.offset + text.length),
    seen: { text: seen.text.slice(0, anchor.offset) + text + seen.text.slice(to), runs },
  };
}

/**
 * Returns the own version of `run` if a conflict at `offset` hides some of the word that it is
 * typing. A peer that has restarted no longer knows the cursor, and would extend the shown word.
 */
export function findHiddenVersion(
  run: TypingRun,
  model: PageModel,
  node: PageNode,
  offset: number,
): SeenCaret | undefined {
  if (run.origin || !run.ownVersion) return undefined;
  const { anchor, seen } = run.ownVersion;
  // The page lists a conflict across a colleague's split only in the first part.
  const firstPart = anchor.node === node.id ? undefined : model.nodes.get(anchor.node);
  const isSplitDisputed = firstPart && hasTextConflict(firstPart, firstPart.text.length);
  if (!node.conflicts && !isSplitDisputed) return undefined;
  const lastShown = findRanges(sliceRuns(seen.runs, 0, anchor.offset), node.runs).at(-1);
  const hiddenEnd = lastShown?.to === anchor.offset ? lastShown.from : anchor.offset;
  // The page shows unsaved keys behind the colleague's word, also after a space.
  const [next] = sliceRuns(seen.runs, hiddenEnd, anchor.offset);
  const continuesHidden =
    !next || isLocalId(next.source) || !/\s/.test(seen.text.slice(hiddenEnd, anchor.offset));
  return hiddenEnd > 0 &&
    continuesHidden &&
    (hasTextConflict(node, offset - (anchor.offset - hiddenEnd)) ||
      (isSplitDisputed &&
        findCharacters(model, sliceRuns(seen.runs, hiddenEnd - 1, hiddenEnd)).length === 0))
    ? structuredClone(run.ownVersion)
    : undefined;
}

/** Returns whether a key at `offset` follows a key of `run` that a conflict hides. */
export function continuesHiddenKey(
  run: TypingRun,
  model: PageModel,
  node: PageNode,
  offset: number,
): boolean {
  const resumed = run.wasHidden ? resumeRun(run, node, offset, offset) : undefined;
  return resumed !== undefined && findHiddenVersion(resumed, model, node, offset) !== undefined;
}

function isExpired({ changeMillis, origin }: TypingRun): boolean {
  return (
    changeMillis !== undefined &&
    Date.now() - changeMillis > (origin ? REACTION_MILLIS : MAX_PAUSE_MILLIS)
  );
}

/** Returns the position after the latest key of `run`, if `model` shows that hidden key again. */
export function findRevealedKey(
  run: TypingRun | null,
  model: PageModel,
  caret: Position,
): Position | undefined {
  const node = model.nodes.get(caret.node)!;
  // A colleague's split can end the conflict, and move that key into the next node.
  for (const holder of run?.wasHidden ? [node, getSibling(model, node, 1)] : []) {
    const offset = holder?.state === node.state ? findOwnOffset(run!, holder) : undefined;
    if (offset !== undefined) return { ...caret, node: holder!.id, offset };
  }
  return undefined;
}

/** Returns the position of `caret` in a changed page, behind the rest of a word that it has divided. */
export function findCaretPosition(
  run: TypingRun | null,
  { model, remoteKeys }: PageSession,
  caret: Position,
): Position {
  const node = model.nodes.get(caret.node)!;
  const offset = remoteKeys.skipContinuedWord(node, caret.offset);
  const isTyping = run !== null && !run.origin;
  return { ...caret, offset: isTyping ? offset : remoteKeys.skipRevealedWordPart(node, offset) };
}

/** Returns the end of the word that has replaced a colleague's typing error before `caret`, if any. */
export function findRetypedWordEnd(
  run: TypingRun | null,
  { model, remoteKeys }: PageSession,
  caret: Position,
): Position | undefined {
  const node = model.nodes.get(caret.node)!;
  const offset = remoteKeys.skipRetypedWord(
    node,
    caret.offset,
    findDeletedEndKey(run, model, node),
  );
  return offset === caret.offset ? undefined : { ...caret, offset };
}

/** Returns the character before the caret of `run`, if it ended the text of `node` and is now deleted. */
function findDeletedEndKey(run: TypingRun | null, model: PageModel, node: PageNode): Run[] {
  const anchor = run?.origin?.anchor;
  if (anchor?.node !== node.id || anchor.right.length > 0) return [];
  // In a conflict, a missing character may only be hidden.
  if (hasTextConflict(node, 0, node.text.length)) return [];
  const character = getLastCharacter(anchor);
  const isDeleted = character.length > 0 && findCharacters(model, character).length === 0;
  return isDeleted ? character : (run?.deletedEndKey ?? []);
}

/** Returns the offset in `node` after the character that precedes the caret of the own version. */
function findOwnOffset({ ownVersion }: TypingRun, node?: PageNode): number | undefined {
  return ownVersion && findRanges(node?.runs ?? [], getLastCharacter(ownVersion.anchor))[0]?.to;
}

/** Returns the fields of a splice that removes the character before the caret of a hidden version. */
export function findHiddenRemoval(
  run: TypingRun,
  model: PageModel,
  node: PageNode,
  offset: number,
) {
  const version = isExpired(run) ? undefined : findHiddenVersion(run, model, node, offset);
  if (!version) return undefined;
  const { anchor, seen } = version;
  const from = clampOffset(seen.text, anchor.offset - 1);
  const removed = sliceRuns(seen.runs, from, anchor.offset);
  return { anchor: createTextAnchor(anchor.node, seen.runs, from), removed, seen };
}

/** Returns what `run` becomes when the page has changed, and its caret is `anchor`. */
export function renewRun(run: TypingRun, session: PageSession, anchor: Anchor): TypingRun {
  const node = session.model.nodes.get(anchor.node);
  const wasHidden = findOwnOffset(run, node) === undefined;
  const deletedEndKey =
    node && !session.remoteKeys.hasLatest(node, 0)
      ? findDeletedEndKey(run, session.model, node)
      : undefined;
  const restartRun = () => ({
    ...startRun(session, anchor),
    deletedEndKey,
    unfinishedWord: run.unfinishedWord,
    ownVersion: run.ownVersion,
    leadingLine: run.leadingLine,
    wasHidden,
    ...(run.isAtEnd && { isAtEnd: true }),
  });
  if (isExpired(run)) return restartRun();
  if (!run.origin) return { ...run, wasHidden };
  if (!node || !findContestedOrigin(run, anchor, node)) return restartRun();
  const isTyping = session.remoteKeys.hasLatest(node, anchor.offset);
  return { ...run, changeMillis: isTyping ? Date.now() : (run.changeMillis ?? Date.now()) };
}

export function startRun(session: PageSession, anchor: Anchor): TypingRun {
  const node = session.model.nodes.get(anchor.node);
  const cursor = createRandomKey();
  if (!node || anchor.field !== "text") return { cursor };
  // Otherwise the first key would join a word of the colleague's unfinished leading line.
  const start = anchor.offset === 0 ? session.remoteKeys.countPrepended(node, REACTION_MILLIS) : 0;
  const seen = { text: node.text.slice(start), runs: sliceRuns(node.runs, start) };
  if (start > 0) {
    const origin = { anchor: createTextAnchor(node.id, seen.runs, 0), seen };
    return { cursor, changeMillis: Date.now(), origin };
  }
  const revision = session.queue.intents.length > 0 ? undefined : node.revision;
  const isAtEnd = anchor.offset === node.text.length;
  return { cursor, isAtEnd, origin: { anchor: structuredClone(anchor), seen, revision } };
}

/**
 * Returns the origin of `run` if a colleague has since typed a word at its caret, now `anchor`, or
 * if their side of a conflict has replaced the character before that caret.
 */
export function findContestedOrigin(
  run: TypingRun,
  anchor: Anchor,
  node: PageNode,
): TypingRun["origin"] {
  const placed = run.origin?.anchor;
  if (placed?.node !== anchor.node) return undefined;
  const { text } = node;
  const lastCharacter = getLastCharacter(placed);
  const precedesNewWord =
    isInsertionAt(anchor.offset, run.origin!.seen.text, text) &&
    /\S/.test(text.charAt(anchor.offset)) &&
    hasSameCharacters(lastCharacter, getLastCharacter(anchor)) &&
    !hasSameCharacters(placed.right, anchor.right);
  const followsHiddenText =
    lastCharacter.length > 0 &&
    findRanges(node.runs, lastCharacter).length === 0 &&
    hasTextConflict(node, anchor.offset);
  return precedesNewWord || followsHiddenText ? structuredClone(run.origin) : undefined;
}

export function isAtPosition(position: Position, node: string, offset: number): boolean {
  return position.node === node && position.field === "text" && position.offset === offset;
}

function isInsertionAt(offset: number, before: string, after: string): boolean {
  return (
    after.length > before.length &&
    after.startsWith(before.slice(0, offset)) &&
    after.endsWith(before.slice(offset))
  );
}

function getLastCharacter({ left }: Anchor) {
  return left.slice(-1).flatMap((run) => sliceRuns([run], run.length - 1));
}
