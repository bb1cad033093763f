/** Reads the text and the formats of pasted HTML. */
import type { Mark } from "../../api/types";
import { FORMATS, type Markup } from "../model/vocabulary";
import { cleanText } from "./content";

export const IGNORED_TAGS =
  /^(script|style|head|title|meta|template|noscript|svg|object|iframe|xml)$/;
/** A smaller shift only aligns a glyph. */
const MIN_SCRIPT_PIXELS = 2.5;
const PIXELS_BY_UNIT: Record<string, number> = { em: 16, ch: 8, in: 96, cm: 38, mm: 3.8 };
const REDUCED_FONT_SIZE = /^(smaller|x+-small|0\.[1-8]\d*em|[1-8]\d(\.\d+)?%)$/;

interface InlineContent {
  text: string;
  marks: Mark[];
}

/** Returns the non-empty lines of `nodes`, which `br` elements separate. */
export function parseLines(nodes: ChildNode[]): InlineContent[] {
  const { text, marks } = parseText(nodes);
  return Array.from(text.matchAll(/(?<![^\n])[^\n]*\S\t*/g), ({ 0: line, index }) => ({
    text: line,
    marks: marks
      .filter(({ from, to }) => from < index + line.length && index < to)
      .map((mark) => ({
        ...mark,
        from: Math.max(0, mark.from - index),
        to: Math.min(line.length, mark.to - index),
      })),
  }));
}

/** The result has a line feed for each `br`. */
function parseText(nodes: ChildNode[]): InlineContent {
  let text = "";
  const marks: Mark[] = [];
  /** The words for a picture at the end of `text`, which may be a sign between two numbers. */
  let pictureText = "";
  const addNode = (node: ChildNode, inherited: Markup[]) => {
    if (node instanceof Element) {
      if (node.matches("img, svg")) pictureText = `[${node.getAttribute("alt") || "picture"}]`;
      if (IGNORED_TAGS.test(node.localName)) return;
      if (node.localName === "br") text += "\n";
      const markup = listMarkup(node, inherited);
      for (const child of node.childNodes) addNode(child, markup);
    } else if (node instanceof Text) {
      if (/\S$/.test(text) && /^[\p{L}\p{N}]/u.test(node.data)) text += cleanText(pictureText);
      pictureText = "";
      const from = text.length;
      const value = collapseWhiteSpace(node);
      text += /^[ \n]?$/.test(text.slice(-1)) ? value.replace(/^ /, "") : value;
      for (const { type, attributes } of inherited) {
        const open = marks.findLast((mark) => mark.attributes === attributes && mark.to === from);
        if (open) open.to = text.length;
        else marks.push({ from, to: text.length, type, attributes });
      }
    }
  };
  const inherited = listInheritedMarkup(nodes[0]?.parentElement);
  for (const node of nodes) addNode(node, inherited);
  return { text, marks: marks.filter((mark) => mark.from < mark.to) };
}

/** Keeps the line feeds and tabs that the style `white-space` preserves. */
function collapseWhiteSpace(node: Text): string {
  let mode = "";
  for (let element = node.parentElement; element && !mode; element = element.parentElement) {
    mode = element.style?.getPropertyValue("white-space-collapse") ?? "";
  }
  const text = cleanText(node.data);
  if (mode === "preserve-breaks") return text.replace(/[ \t]+/g, " ").replaceAll("\n ", "\n");
  if (/^(preserve|break-spaces)$/.test(mode)) return text.replace(/ +/g, " ");
  return text.replace(/[ \t\n]+/g, " ");
}

function listInheritedMarkup(element: Element | null | undefined): Markup[] {
  return element ? listMarkup(element, listInheritedMarkup(element.parentElement)) : [];
}

/** Returns a positive number for text that is raised above its line, and a negative one below. */
function getElevation(element: Element): number {
  const {
    verticalAlign = "",
    position,
    top = "",
    fontSize = "",
    fontVariantPosition,
  } = (element as HTMLElement).style ?? {};
  const alignments = [verticalAlign, fontVariantPosition];
  if (element.localName === "sup" || alignments.includes("super")) return 1;
  if (element.localName === "sub" || alignments.includes("sub")) return -1;
  if (element.localName !== "span") return 0;
  if (verticalAlign.endsWith("top") && REDUCED_FONT_SIZE.test(fontSize)) return 1;
  const [length, sign] = position === "relative" && top ? [top, -1] : [verticalAlign, 1];
  const pixels = parsePixels(length);
  return Math.abs(pixels) >= MIN_SCRIPT_PIXELS ? sign * pixels : 0;
}

export function parsePixels(length: string): number {
  return parseFloat(length) * (PIXELS_BY_UNIT[length.slice(-2)] ?? 1);
}

/** A style overrides the tag: Google Docs wraps everything in a `b` of normal weight. */
function listMarkup(element: Element, inherited: Markup[]): Markup[] {
  const tag = element.localName;
  const { fontWeight = "", fontStyle = "" } = (element as HTMLElement).style ?? {};
  const markup = new Set(inherited);
  const setFormat = (format: Markup, isOn: boolean) => markup[isOn ? "add" : "delete"](format);
  if (fontWeight) setFormat(FORMATS.bold, fontWeight.startsWith("bold") || +fontWeight >= 600);
  else if (tag === "b" || tag === "strong") markup.add(FORMATS.bold);
  if (fontStyle) setFormat(FORMATS.italic, fontStyle !== "normal");
  else if (tag === "i" || tag === "em") markup.add(FORMATS.italic);
  if (tag === "code" || tag === "tt" || tag === "kbd") markup.add(FORMATS.code);
  if (getElevation(element) < 0) markup.add(FORMATS.subscript);
  if (getElevation(element) > 0) markup.add(FORMATS.superscript);
  const href = tag === "a" ? (element.getAttribute("href") ?? "") : "";
  if (/^(https?|mailto):/i.test(href)) {
    markup.add({ type: "link", attributes: { "xlink:href": cleanText(href) } });
  }
  return [...markup];
}
