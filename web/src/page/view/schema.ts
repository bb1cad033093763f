/**
 * The ProseMirror document is a rendering of the page model, with a few generic node types. Names
 * and text from the manual only ever become attribute values and text nodes.
 */
import {
  Schema,
  type Attrs,
  type DOMOutputSpec,
  type Node,
  type NodeSpec,
} from "prosemirror-model";
import { OBJECT_CHARACTER } from "../model/page-model";
import type { Format } from "../model/vocabulary";

/** An element's attributes, which `render.ts` chooses. */
export type DomAttributes = Record<string, string | undefined>;

const FORMAT_TAGS: Record<Format, string> = {
  bold: "strong",
  italic: "em",
  code: "code",
  subscript: "sub",
  superscript: "sup",
};

const attrs = { tag: { default: "div" }, dom: { default: {} } };
const getDomAttributes = (node: Node) => node.attrs.dom as DomAttributes;
const wrapContent: NodeSpec["toDOM"] = (node) => [
  node.attrs.tag as string,
  getDomAttributes(node),
  0,
];

function renderAtom(node: Node): DOMOutputSpec {
  const { text, button, elements } = node.attrs as Record<"text" | "button" | "elements", string>;
  const parts: DOMOutputSpec[] = elements
    ? (JSON.parse(elements) as DOMOutputSpec[])
    : [["span", text]];
  if (button) parts.push(["span", { class: "page-stub-button", role: "button" }, button]);
  return [node.attrs.tag as string, getDomAttributes(node), ...parts];
}

const atomAttrs = {
  ...attrs,
  text: { default: "" },
  button: { default: "" },
  /** Replaces `text`: the JSON of HTML elements, whose tags the peer takes from a fixed set. */
  elements: { default: "" },
};

export const schema = new Schema({
  nodes: {
    doc: { content: "block+" },
    /** The label or the text of one node. Its content has one position for each UTF-16 unit. */
    field: {
      group: "block",
      content: "inline*",
      whitespace: "pre",
      attrs: { ...attrs, node: { default: "" }, field: { default: "text" } },
      toDOM: wrapContent,
    },
    container: { group: "block", content: "block+", attrs, toDOM: wrapContent },
    /** Content that is not editable here: a link, a missing node, an unknown element, a spacer. */
    stub: { group: "block", atom: true, attrs: atomAttrs, toDOM: renderAtom },
    table: {
      group: "block",
      content: "row*",
      attrs,
      toDOM: (node) => ["table", getDomAttributes(node), ["tbody", 0]],
    },
    row: { content: "cell*", attrs, toDOM: wrapContent },
    cell: { content: "block+", isolating: true, attrs, toDOM: wrapContent },
    text: { group: "inline" },
    object: {
      group: "inline",
      inline: true,
      atom: true,
      attrs: atomAttrs,
      leafText: () => OBJECT_CHARACTER,
      toDOM: renderAtom,
    },
  },
  marks: {
    markup: {
      attrs: {
        type: {},
        format: { default: null },
        style: { default: null },
        link: { default: null },
      },
      excludes: "",
      // ProseMirror parses a mark again whose element an input method has changed.
      parseDOM: [
        { tag: "[data-mark]", getAttrs: ({ dataset }) => JSON.parse(dataset.mark!) as Attrs },
      ],
      toDOM(mark) {
        const { type, format, style, link } = mark.attrs as {
          type: string;
          format: Format | null;
          style: string | null;
          link: string | null;
        };
        const identity = { "data-mark": JSON.stringify(mark.attrs) };
        if (format) return [FORMAT_TAGS[format], identity];
        return [
          "span",
          {
            ...identity,
            "data-markup": type,
            "data-style": style,
            "data-link": link,
            title: link || type,
          },
        ];
      },
    },
  },
});
