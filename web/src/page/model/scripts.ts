/** Writes superscripts and subscripts in plain text, in which 10⁴ must not become 104. */
import type { Mark, NewNode } from "../../api/types";
import { getFormat } from "./vocabulary";

const PLAIN_CHARACTERS = "0123456789+-−()";
const SCRIPTS = {
  superscript: { characters: "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁽⁾", operator: "^" },
  subscript: { characters: "₀₁₂₃₄₅₆₇₈₉₊₋₋₍₎", operator: "_" },
};

/** The elements of DITA and S1000D. Outside the page, a mark has no presentation to name its style. */
const SCRIPTS_BY_TYPE = new Map<string, keyof typeof SCRIPTS>([
  ["sup", "superscript"],
  ["superScript", "superscript"],
  ["sub", "subscript"],
  ["subScript", "subscript"],
]);
const TOLERANCE_SIGNS = new Map([
  ["plus", "+"],
  ["minus", "−"],
]);

export function formatScript(text: string, script: keyof typeof SCRIPTS): string {
  const { characters, operator } = SCRIPTS[script];
  const converted = Array.from(text, (plain) => characters[PLAIN_CHARACTERS.indexOf(plain)]);
  if (text.trim() === "") return text;
  if (converted.every(Boolean)) return converted.join("");
  return text.length === 1 ? operator + text : `${operator}(${text})`;
}

/** Returns the text of `node` for a title or a quotation, which have no marks. */
export function flattenScripts({ text = "", marks = [] }: Pick<NewNode, "text" | "marks">): string {
  let [result, offset] = ["", 0];
  for (const mark of marks.toSorted((first, second) => first.from - second.from)) {
    if (mark.from < offset) continue;
    const prefix = result + text.slice(offset, mark.from);
    const formatted = formatMarkedText(mark, text.slice(mark.from, mark.to), prefix);
    if (formatted !== undefined) [result, offset] = [prefix + formatted, mark.to];
  }
  return result + text.slice(offset);
}

export function hasScripts(node: NewNode): boolean {
  return flattenScripts(node) !== (node.text ?? "") || !!node.children?.some(hasScripts);
}

/** Returns undefined if `text` reads the same after `prefix` without `mark`. */
function formatMarkedText(mark: Mark, text: string, prefix: string): string | undefined {
  if ("keel-object" in mark.attributes) return undefined;
  const format = getFormat(mark) ?? SCRIPTS_BY_TYPE.get(mark.type);
  if (format === "superscript" || format === "subscript") return formatScript(text, format);
  const separator = /\d$/.test(prefix) ? " " : "";
  if (mark.type === "quantityValue") return separator + text;
  if (mark.type !== "quantityTolerance") return undefined;
  return (
    separator + (TOLERANCE_SIGNS.get(mark.attributes.quantityToleranceType ?? "") ?? "±") + text
  );
}
