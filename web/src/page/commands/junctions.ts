/**
 * Ends of a selection that a colleague has made touch other text: by a join, or by typing behind
 * selected text. The user chose them at a boundary, so the next input must not cross it.
 */
import { createAnchor, isSameField, resolveAnchor } from "../model/anchors";
import type { Anchor, AnchoredSelection, Position } from "../model/anchors";
import type { PageModel } from "../model/page-model";
import { hasSameCharacters } from "../model/runs";
import type { PageSession } from "../sync/session";
import type { Draft } from "./draft";
import { continuesHiddenKey } from "./typing-run";

export interface Junctions {
  isAtStart?: boolean;
  isAtEnd?: boolean;
}

/** Returns which ends of the range from `from` to `to` are ends of `selection` at a junction. */
export function findJunctions(
  model: PageModel,
  selection: AnchoredSelection | null,
  from: Position,
  to: Position,
): Junctions {
  const anchors = selection ? [selection.anchor, selection.head] : [];
  const isAt = (anchor: Anchor, position: Position) => {
    const resolved = resolveAnchor(model, anchor);
    return resolved && isSameField(resolved, position) && resolved.offset === position.offset;
  };
  return {
    isAtStart: anchors.some((anchor) => followsJunction(anchor, from) && isAt(anchor, from)),
    isAtEnd: anchors.some((anchor) => anchor.precedesJunction && isAt(anchor, to)),
  };
}

/**
 * Returns `selection` anchored at `anchor` and `head`, where its ends are after a read. A range
 * that ends with a word also covers the keys by which a colleague has continued that word.
 */
export function renewEnds(
  session: PageSession,
  selection: AnchoredSelection,
  anchor: Position,
  head: Position,
): AnchoredSelection {
  const renewEnd = (old: Anchor, position: Position, other: Position) => {
    const endsRange = isSameField(position, other) && position.offset > other.offset;
    if (!endsRange || position.field !== "text") return renewAnchor(session, old, position, false);
    const node = session.model.nodes.get(position.node)!;
    const offset = session.remoteKeys.skipLatestWordPart(node, position.offset);
    return renewAnchor(session, old, { ...position, offset }, true);
  };
  return {
    anchor: renewEnd(selection.anchor, anchor, head),
    head: renewEnd(selection.head, head, anchor),
  };
}

/** Records in the caret `selection` that the text behind it, if any, is a colleague's addition. */
export function markJunction({ anchor, head }: AnchoredSelection): void {
  if (head.right.length > 0) anchor.precedesJunction = head.precedesJunction = true;
}

/** Whether `anchor` was at the start of a text that is now at `position`, behind another. */
function followsJunction(anchor: Anchor, position: Position): boolean {
  return anchor.field === "text" && anchor.left.length === 0 && position.offset > 0;
}

/** Returns the anchor that replaces `anchor`, which is at `position` after a read. */
function renewAnchor(
  { model, remoteKeys }: PageSession,
  anchor: Anchor,
  position: Position,
  endsRange: boolean,
): Anchor {
  if (followsJunction(anchor, position)) return anchor;
  const renewed = createAnchor(model, position);
  if (renewed.right.length === 0) return renewed;
  const { node, offset } = position;
  const isTyped = remoteKeys.hasLatest(model.nodes.get(node)!, offset, offset + 1);
  const precedesJunction =
    anchor.precedesJunction ||
    (isTyped
      ? endsRange && !hasSameCharacters(anchor.right, renewed.right)
      : anchor.right.length === 0);
  return precedesJunction ? { ...renewed, precedesJunction } : renewed;
}

/** Inserts a space at each junction of the selection where `text`, its replacement, would join a word. */
export function separateFromJunctions(draft: Draft, text: string): void {
  const { from, to, junctions } = draft;
  if (!junctions.isAtStart && !junctions.isAtEnd) return;
  draft.junctions = {};
  // The peer applies such a key to its author's own version, which has no junction.
  if (
    draft.isCollapsed &&
    draft.run &&
    continuesHiddenKey(draft.run, draft.model, draft.node, to.offset)
  )
    return;
  // The run would take the joined text for concurrent typing, and describe the text before the join.
  draft.run = undefined;
  if (junctions.isAtEnd && formsWord(text, draft.getText(to).slice(to.offset))) {
    insertSpace(draft, to);
  } else if (junctions.isAtEnd && /\s$/.test(text)) {
    draft.keepsJunction = /\S/.test(draft.getText(to).charAt(to.offset));
  }
  if (junctions.isAtStart && formsWord(draft.getText(from).slice(0, from.offset), text)) {
    draft.from = insertSpace(draft, from);
    if (isSameField(from, to)) draft.to = { ...to, offset: to.offset + 1 };
  }
}

/** As `separateFromJunctions`, for the text from `start` to `end` that a composition has inserted. */
export function separateComposition(
  draft: Draft,
  start: Position,
  end: Position,
  { isAtStart, isAtEnd }: Junctions,
): void {
  const text = draft.getText(end);
  const isInWord = ({ offset }: Position) => formsWord(text.slice(0, offset), text.slice(offset));
  if (start.offset === end.offset) return;
  if (isAtEnd && isInWord(end)) insertSpace(draft, end);
  if (isAtStart && isInWord(start)) insertSpace(draft, start);
}

function formsWord(left: string, right: string): boolean {
  return /\S/.test(left.slice(-1)) && /\S/.test(right.charAt(0));
}

function insertSpace(draft: Draft, position: Position): Position {
  return draft.replaceText({ ...position, from: position.offset, to: position.offset }, " ");
}
