/** Writes a marked text so that two versions that print differently never read alike. */
import type { Mark, NewNode } from "../../api/types";
import { flattenScripts, formatScript } from "../../page/clipboard/scripts";

const OBJECT_ATTRIBUTE = "keel-object";

/** The attributes that change no printed word or target, or that `flattenScripts` has written. */
const SILENT_ATTRIBUTE = /^(id|xml:id|class|role|quantityToleranceType|keel-(?!target$).*)$/;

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

export function formatMarkedText({
  text = "",
  marks = [],
}: Pick<NewNode, "text" | "marks">): string {
  // From the end, so that the offsets of the remaining marks stay valid.
  let shifted = marks;
  for (const mark of marks.toSorted((first, second) => second.to - first.to)) {
    const description = describeMark(mark);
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
