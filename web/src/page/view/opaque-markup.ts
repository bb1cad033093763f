/** The words on the grey tags that stand for markup which the page preserves but cannot edit. */
import type { Attributes } from "../../api/types";
import type { PageNode } from "../model/page-model";
import { formatWords } from "../model/vocabulary";

const MAX_DETAIL_LENGTH = 60;
const TECHNICAL_ATTRIBUTE = /^(keel-|xml|id$|class$)/;
/** Their content is not part of the sentence. */
const ASIDE_TYPES = new Set([
  "footnote",
  "fn",
  "indexterm",
  "draft-comment",
  "remark",
  "#comment",
  "#pi",
]);
/** S1000D's way to say that a job needs no spares, for example. */
const NOTHING_REQUIRED = /^no(Conds|SupportEquips|Supplies|Spares|Safety|Personnel)$/;

/** Describes a block without text or children. */
export function describeElement({ type, attributes }: PageNode): string {
  return NOTHING_REQUIRED.test(type) ? "None" : describeReference(type, attributes);
}

/** Describes an inline object by its own words, or else by what it refers to. */
export function describeObject(type: string, attributes: Attributes) {
  const content = (attributes["keel-object"] ?? "").replace(/(<[^>]*>|\s)+/g, " ").trim();
  const title = content ? `${formatWords(type)}: ${content}` : formatWords(type);
  if (ASIDE_TYPES.has(type)) return { text: formatWords(type), title };
  return { text: shortenText(content) || describeReference(type, attributes), title };
}

function describeReference(type: string, attributes: Attributes): string {
  const { fileref, href, conref, conkeyref, keyref } = attributes;
  const values = Object.entries(attributes).flatMap(([name, value]) =>
    TECHNICAL_ATTRIBUTE.test(name) ? [] : value,
  );
  const detail =
    fileref ?? href ?? (conref ?? conkeyref ?? keyref)?.split("/").at(-1) ?? values.join(" ");
  return detail ? `${formatWords(type)}: ${shortenText(detail)}` : formatWords(type);
}

function shortenText(text: string): string {
  if (text.length <= MAX_DETAIL_LENGTH) return text;
  return `${text.slice(0, MAX_DETAIL_LENGTH).toWellFormed()}…`;
}
