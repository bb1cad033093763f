/** Writes superscripts and subscripts in plain text, in which 10⁴ must not become 104. */
import type { NewNode } from "../../api/types";
import { getFormat } from "../model/vocabulary";

const PLAIN_CHARACTERS = "0123456789+-−()";
const SCRIPTS = {
  superscript: { characters: "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁽⁾", operator: "^" },
  subscript: { characters: "₀₁₂₃₄₅₆₇₈₉₊₋₋₍₎", operator: "_" },
};

export function formatScript(text: string, script: keyof typeof SCRIPTS): string {
  const { characters, operator } = SCRIPTS[script];
  const converted = Array.from(text, (plain) => characters[PLAIN_CHARACTERS.indexOf(plain)]);
  if (text.trim() === "") return text;
  if (converted.every(Boolean)) return converted.join("");
  return text.length === 1 ? operator + text : `${operator}(${text})`;
}

/** Returns the text of `node` for a title, which has no marks. */
export function flattenScripts({ text = "", marks = [] }: Pick<NewNode, "text" | "marks">): string {
  let [result, offset] = ["", 0];
  for (const mark of marks.toSorted((first, second) => first.from - second.from)) {
    const format = getFormat(mark);
    if (mark.from < offset || (format !== "superscript" && format !== "subscript")) continue;
    result += text.slice(offset, mark.from) + formatScript(text.slice(mark.from, mark.to), format);
    offset = mark.to;
  }
  return result + text.slice(offset);
}
