/** Draws the units, separators and keyed names that belong to a text but are not stored in it. */
import { Decoration } from "prosemirror-view";
import type { PageNode } from "../model/page-model";
import { findMarkPresentation, type Link } from "../model/presentation";
import type { FieldIndex } from "./field-index";
import type { DomAttributes } from "./schema";

/** The order of the words at one position. The caret is at 0, where typing puts its text. */
const SIDES = { nodeStart: -2, markStart: -1, markEnd: 1, nextMarkStart: 2, nodeEnd: 3 };

/** The specification of each decoration. A prefix belongs to the text after it. */
export interface GeneratedWords {
  text: string;
  side: number;
  isPrefix: boolean;
}

export function decorateGeneratedText(node: PageNode, index: FieldIndex): Decoration[] {
  const { presentation } = node;
  if (!presentation) return [];
  const decorations: Decoration[] = [];
  const addWords = (
    field: "label" | "text",
    offset: number,
    side: number,
    text?: string,
    link?: Link,
  ) => {
    const position = text && index.toDocumentPosition({ node: node.id, field, offset });
    if (!position) return;
    const key = JSON.stringify([text, side, link]);
    const words: GeneratedWords = {
      text,
      side,
      isPrefix: side < 0 || side === SIDES.nextMarkStart,
    };
    decorations.push(
      Decoration.widget(position, () => createElement(text, link), { ...words, key, marks: [] }),
    );
  };
  for (const { offset, text } of presentation.labelInsertions ?? []) {
    addWords("label", offset, offset === 0 ? SIDES.markStart : SIDES.markEnd, text);
  }
  addWords("text", 0, SIDES.nodeStart, presentation.before, presentation.link);
  const ends = new Set(node.marks.map(({ to }) => to));
  for (const mark of node.marks) {
    const { before, after } = findMarkPresentation(mark) ?? {};
    addWords(
      "text",
      mark.from,
      ends.has(mark.from) ? SIDES.nextMarkStart : SIDES.markStart,
      before,
    );
    addWords("text", mark.to, SIDES.markEnd, after);
  }
  if (!presentation.blob)
    addWords("text", node.text.length, SIDES.nodeEnd, presentation.after, presentation.link);
  return decorations;
}

/** Returns the attributes of an element that leads to the target of `link`. */
export function getLinkAttributes({ node, url, isBroken }: Link): DomAttributes {
  return {
    class: isBroken ? "page-reference broken" : "page-reference",
    title: isBroken ? "The target is not in the manual." : url,
    role: "link",
    "data-action": node && "open",
    "data-target": node,
  };
}

function createElement(text: string, link: Link | undefined): HTMLElement {
  const element = Object.assign(document.createElement("span"), { textContent: text });
  for (const [name, value] of Object.entries(link ? getLinkAttributes(link) : {})) {
    if (value !== undefined) element.setAttribute(name, value);
  }
  element.classList.add("page-generated");
  return element;
}
