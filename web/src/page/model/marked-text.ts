/** Writes a marked text so that two versions that print differently never read alike. */
import type { Mark, NewNode } from "../../api/types";
import { flattenScripts, formatScript } from "./scripts";
import { getFormat } from "./vocabulary";

const OBJECT_ATTRIBUTE = "keel-object";

/** The attributes that change no printed word or target, or that `flattenScripts` has written. */
const SILENT_ATTRIBUTE = /^(id|xml:id|class|role|quantityToleranceType|keel-(?!target$).*)$/;

/** The element names and roles of struck-out text, which reads as valid without its line. */
const DELETION_NAME = /^(del|s|line-through|strikethrough)$/;

type MarkedText = Pick<NewNode, "text" | "marks">;

function formatObjectContent(xml: string): string {
  const text = xml
    .replace(/<(sup|sub)\w*>([^<]*)<\/\w+>/g, (_, prefix: string, content: string) =>
      formatScript(content, prefix === "sup" ? "superscript" : "subscript"),
    )
    .replace(
      /<[^>]*>/g,
      (tag) => ` ${tag.match(/(?<!\bid=)"[^"=<>]*"(?=[\s/>])/g)?.join(" ") ?? ""} `,
    );
  return new DOMParser()
    .parseFromString(text, "text/html")
    .body.textContent.replace(/\s+/g, " ")
    .trim();
}

/** Returns what `mark` adds to its characters: a footnote, target, unit or condition; or "". */
function describeMark({ type, attributes }: Mark): string {
  const content = attributes[OBJECT_ATTRIBUTE];
  const values = [
    content && formatObjectContent(content),
    ...Object.keys(attributes)
      .filter((name) => !SILENT_ATTRIBUTE.test(name))
      .sort()
      .map((name) => attributes[name]),
  ].filter(Boolean);
  if (content === undefined) return values.length > 0 ? ` [${values.join(", ")}]` : "";
  return `[${type}${values.length > 0 ? ": " : ""}${values.join(", ")}]`;
}

/** Returns the name of a format with the words that have it, or "" if `mark` needs no name. */
function describeFormat(mark: Mark, words: string, namesAllFormats: boolean): string {
  const { type, attributes } = mark;
  if (DELETION_NAME.test(type) || DELETION_NAME.test(attributes.role ?? ""))
    return ` [deleted: ${words}]`;
  return namesAllFormats ? ` [${getFormat(mark) ?? attributes.role ?? type}: ${words}]` : "";
}

/** Formats texts that are shown together. Those that differ only in a format, such as bold, name it. */
export function formatVersions(versions: readonly MarkedText[]): string[] {
  const forms = versions.map(
    (each) => [formatMarkedText(each), formatMarkedText(each, true)] as const,
  );
  const longFormsByShort = new Map(forms);
  const ambiguous = new Set(
    forms.flatMap(([short, long]) => (longFormsByShort.get(short) === long ? [] : short)),
  );
  return forms.map(([short, long]) => (ambiguous.has(short) ? long : short));
}

export function formatMarkedText(
  { text = "", marks = [] }: MarkedText,
  namesAllFormats = false,
): string {
  const source = text;
  // From the end, so that the offsets of the remaining marks stay valid.
  let shifted = marks;
  for (const mark of marks.toSorted((first, second) => second.to - first.to)) {
    const description =
      describeMark(mark) || describeFormat(mark, source.slice(mark.from, mark.to), namesAllFormats);
    const { to } = mark;
    text = text.slice(0, to) + description + text.slice(to);
    shifted = shifted.map((each) => ({
      ...each,
      from: each.from + (each.from >= to ? description.length : 0),
      to: each.to + (each.to > to ? description.length : 0),
    }));
  }
  return flattenScripts({ text, marks: shifted }).replace(/\ufffc(?=\[)/g, "");
}
