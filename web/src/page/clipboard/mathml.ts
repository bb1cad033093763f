/** Writes pasted MathML on one line. */
import { formatScript } from "../model/scripts";

export function formatMath(element: Element): string {
  if (element.localName.startsWith("annotation")) return "";
  if (element.childElementCount === 0) return element.textContent.trim();
  const parts = Array.from(element.children, formatMath);
  const [first = "", second = "", third = ""] = parts;
  switch (element.localName) {
    case "mfrac":
      return `${encloseTerm(first)}/${encloseTerm(second)}`;
    case "msup":
    case "mover":
      return encloseTerm(first) + formatScript(second, "superscript");
    case "msub":
    case "munder":
    case "msubsup":
    case "munderover":
      return (
        encloseTerm(first) + formatScript(second, "subscript") + formatScript(third, "superscript")
      );
    case "msqrt":
      return `√(${joinTerms(parts)})`;
    case "mroot":
      return `(${first})^(1/${second})`;
    case "mfenced":
    case "mtr":
      return `(${parts.join(", ")})`;
    default:
      return joinTerms(parts);
  }
}

function encloseTerm(term: string): string {
  return /^[\p{L}\p{N}.,]*$/u.test(term) ? term : `(${term})`;
}

/** Keeps the 1 of "1 1/2" apart from its fraction. */
function joinTerms(terms: string[]): string {
  return terms.reduce(
    (text, term) => text + (/\d$/.test(text) && /^\d/.test(term) ? " " : "") + term,
  );
}
