/**
 * ProseMirror's DOM parser turns CR LF and CR into LF, which it then reports as typed text. The
 * document therefore has no CR: each is rendered as another character, so offsets stay equal.
 */
import type { Node } from "prosemirror-model";
import { schema } from "./schema";

/** The word joiner, which is invisible, stands for the CR of CR LF. */
const RENDERED_CR = "\u2060";

/** Returns the text node for the range of `text` from `from` to `to`. */
export function renderText(text: string, from = 0, to = text.length): Node {
  const renderCr = (_: string, offset: number) =>
    text[from + offset + 1] === "\n" ? RENDERED_CR : "\n";
  return schema.text(text.slice(from, to).replaceAll("\r", renderCr));
}

/** Whether `position` is between the two characters of a rendered CR LF. */
export function isInsideLineBreak(doc: Node, position: number): boolean {
  const { nodeBefore, nodeAfter } = doc.resolve(position);
  return nodeBefore?.text?.at(-1) === RENDERED_CR && nodeAfter?.text?.at(0) === "\n";
}
