/** Parses pasted HTML into an inert document whose text is what its source program showed as valid. */
import { parseDocument } from "../html-document";

/** Spreadsheets and word processors set these through classes too. */
const INLINED_PROPERTIES = [
  "font-family",
  "font-weight",
  "font-style",
  "text-decoration-line",
  "display",
];

/** The characters that the Symbol font draws for the codes from 0x20 and from 0xA0. */
const SYMBOL_RANGES = [
  [
    0x20,
    " !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλµνοπθρστυϖωξψζ{|}∼",
  ],
  [0xa0, "\u00A0ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊〈®©™∑"],
] as const;
/** Word also writes a Symbol character as its code plus this. */
const PRIVATE_USE_OFFSET = 0xf000;

export function parseStyledHtml(html: string): HTMLElement {
  const { body, sheet } = parseDocument(html);
  inlineStyles(body, sheet);
  normalizeText(body, false);
  return body;
}

function inlineStyles(body: HTMLElement, sheet: CSSStyleSheet): void {
  // An element's own style wins, and then the later rule.
  for (const rule of [...sheet.cssRules].reverse()) {
    if (!(rule instanceof CSSStyleRule) || rule.selectorText.includes("|")) continue;
    for (const { style } of body.querySelectorAll<HTMLElement>(rule.selectorText)) {
      for (const name of INLINED_PROPERTIES) {
        if (!style.getPropertyValue(name))
          style.setProperty(name, rule.style.getPropertyValue(name));
      }
    }
  }
}

/** Elements stay, so that a struck-out cell keeps its slot. */
function normalizeText(
  element: HTMLElement,
  inheritsSymbol: boolean,
  inheritsRemoval = false,
): void {
  const font = element.style.fontFamily || element.getAttribute("face");
  const isSymbol = font ? /^["']?symbol["']?\s*(,|$)/i.test(font) : inheritsSymbol;
  const isRemoved =
    inheritsRemoval ||
    element.matches("s, strike, del, .msoDel, [hidden]") ||
    element.style.textDecorationLine.includes("line-through") ||
    element.style.display === "none";
  for (const child of element.childNodes) {
    if (child instanceof HTMLElement) normalizeText(child, isSymbol, isRemoved);
    if (child instanceof Text)
      child.data = isRemoved ? "" : isSymbol ? decodeSymbols(child.data) : child.data;
  }
}

function decodeSymbols(text: string): string {
  return text.replace(/[ -\u00FF\uF020-\uF0FF]/g, (character) => {
    const code = character.charCodeAt(0) % PRIVATE_USE_OFFSET;
    const [start, characters] = SYMBOL_RANGES.findLast(([first]) => first <= code)!;
    return characters[code - start] ?? character;
  });
}
