/** Parses pasted HTML into an inert document whose text is what its source program showed as valid. */
import { parseDocument } from "./html-document";
import { parsePixels } from "./html-inline";
import { formatMath } from "./mathml";

/** Spreadsheets and word processors set these through classes too. */
const INLINED_PROPERTIES = [
  "font-family",
  "font-weight",
  "font-style",
  "text-decoration-line",
  "display",
  "flex-direction",
  "column-gap",
  "vertical-align",
  "position",
  "top",
  "font-size",
  "font-variant-position",
  "visibility",
  "white-space-collapse",
  "float",
  "width",
  "min-width",
  "margin-left",
  "margin-right",
  "padding-left",
  "padding-right",
];

/** The characters that the Symbol font draws for the codes from 0x20 and from 0xA0. */
const SYMBOL_RANGES = [
  [
    0x20,
    " !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλµνοπθρστυϖωξψζ{|}∼",
  ],
  [0xa0, "\u00A0ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊〈®©™∑"],
] as const;
/** The Wingdings characters that word processors insert for arrows, ticks and bullets. */
const WINGDINGS_CODES = "ßàáâçèéêóûüýþo¨nl§ØJL";
const WINGDINGS_CHARACTERS = "←→↑↓⬅➔⬆⬇⇔✗✓☒☑□◻■●▪➢☺☹";
/** Word also writes a Symbol character as its code plus this. */
const PRIVATE_USE_OFFSET = 0xf000;
/** A smaller gap is kerning, or the padding of a highlight. */
const MIN_GAP_PIXELS = 3;
const WORD_COMMENTS = ".msocomanchor, .msocomtxt, [style*='comment-list']";

export function parseStyledHtml(html: string): HTMLElement {
  const { body, sheet } = parseDocument(html);
  // A change of a style drops the properties that only Word knows.
  for (const element of body.querySelectorAll("[style*='mso-list']")) {
    element.setAttribute("data-word-list", element.getAttribute("style")!);
  }
  for (const comment of body.querySelectorAll(WORD_COMMENTS)) comment.remove();
  separateOverflowCells(body);
  for (const math of body.querySelectorAll("math")) {
    const isAfterDigit = /\d$/.test(math.previousSibling?.textContent ?? "");
    math.replaceWith((isAfterDigit ? " " : "") + formatMath(math));
  }
  for (const select of body.querySelectorAll("select")) {
    const shown = select.multiple || select.size > 1 ? select.options : select.selectedOptions;
    const labels = [...shown].map(({ label }) => label);
    select.replaceChildren(` ${labels.join(", ")} `);
  }
  inlineStyles(body, sheet);
  removeHiddenCells(body);
  normalizeText(body, "");
  return body;
}

/** Excel gives a cell a span if its text overflows into empty neighbours, which are not merged. */
function separateOverflowCells(body: HTMLElement): void {
  for (const cell of body.querySelectorAll<HTMLTableCellElement>("td[colspan]")) {
    if (!/mso-ignore:\s*colspan/.test(cell.getAttribute("style") ?? "")) continue;
    const length = cell.colSpan - 1;
    cell.colSpan = 1;
    cell.after(...Array.from({ length }, () => cell.cloneNode()));
  }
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

function isHidden(element: HTMLElement): boolean {
  return element.hasAttribute("hidden") || element.style.display === "none";
}

/** They have no slot. A spreadsheet, which gives them the height 0, counts hidden rows in a span. */
function removeHiddenCells(body: HTMLElement): void {
  for (const element of body.querySelectorAll<HTMLElement>("thead, tbody, tfoot, tr, td, th, li")) {
    if (!isHidden(element)) continue;
    if (element instanceof HTMLTableRowElement && element.getAttribute("height") === "0") {
      let distance = 1;
      for (let row = element.previousElementSibling; row; row = row.previousElementSibling) {
        for (const cell of row.querySelectorAll<HTMLTableCellElement>(":scope > [rowspan]")) {
          if (cell.rowSpan > distance) cell.rowSpan--;
        }
        distance++;
      }
    }
    element.remove();
  }
}

/** Elements stay, so that a struck-out cell keeps its slot. */
function normalizeText(element: HTMLElement, inheritedFont: string, inheritsRemoval = false): void {
  const font = element.style.fontFamily || element.getAttribute("face") || inheritedFont;
  const isLaidOut = /^(flex|grid)/.test(element.parentElement?.style.display ?? "");
  if (isLaidOut || /^(block|flex|grid|list-item|table)/.test(element.style.display)) {
    element.dataset.block = "";
  }
  if (hasSeparatedItems(element)) {
    for (const child of [...element.childNodes].slice(1)) child.before(" ");
  }
  const isRemoved =
    inheritsRemoval ||
    element.matches("s, strike, del, .msoDel") ||
    element.style.textDecorationLine.includes("line-through") ||
    element.style.visibility === "hidden" ||
    isHidden(element);
  if (isRemoved && element.textContent.trim()) element.dataset.removed = "";
  for (const child of element.childNodes) {
    if (child instanceof HTMLElement) normalizeText(child, font, isRemoved);
    if (child instanceof Text) child.data = isRemoved ? "" : decodeFont(child.data, font);
  }
  if (!isRemoved) separateInlineBoxes(element);
}

/** Inserts a space between adjacent children of `parent` that only their styles separate. */
function separateInlineBoxes(parent: HTMLElement): void {
  let previous: ChildNode | undefined;
  let isSeparated = false;
  for (const child of [...parent.childNodes]) {
    if (!(child instanceof Text || child instanceof HTMLElement)) continue;
    isSeparated ||= hasGap(child, "Left");
    if (child.textContent !== "") {
      const edges = (previous?.textContent?.slice(-1) ?? " ") + child.textContent.charAt(0);
      if (isSeparated && /^[^\s([][^\s.,;:)\]]$/.test(edges)) child.before(" ");
      previous = child;
      isSeparated = false;
    }
    isSeparated ||= hasGap(child, "Right");
  }
}

/** Whether the styles of `node`, or of its outermost descendants on `side`, leave a gap there. */
function hasGap(node: Node | null, side: "Left" | "Right"): boolean {
  if (!(node instanceof HTMLElement) || isHidden(node)) return false;
  const { style } = node;
  const width = style.display.startsWith("inline-") ? [style.width, style.minWidth] : [];
  return (
    !["", "none"].includes(style.cssFloat) ||
    [style[`margin${side}`], style[`padding${side}`], ...width].some(
      (length) => parsePixels(length) >= MIN_GAP_PIXELS,
    ) ||
    hasGap(side === "Left" ? node.firstChild : node.lastChild, side)
  );
}

/** Whether `element` is an inline container that shows its children stacked, or with space between. */
function hasSeparatedItems({ style, children }: HTMLElement): boolean {
  if (style.display !== "inline-flex") return style.display === "inline-grid";
  const spacings = [...children]
    .filter((child) => child instanceof HTMLElement)
    .flatMap(({ style: item }) => [
      item.marginLeft,
      item.marginRight,
      item.paddingLeft,
      item.paddingRight,
      item.width,
      item.minWidth,
      item.flexBasis,
      item.flexGrow,
    ]);
  return (
    style.flexDirection.startsWith("column") ||
    style.justifyContent.startsWith("space") ||
    (style.flexWrap.startsWith("wrap") && parseFloat(style.width || style.maxWidth) > 0) ||
    [style.columnGap, ...spacings].some((length) => parseFloat(length) > 0)
  );
}

function decodeFont(text: string, font: string): string {
  const name = font.split(",")[0]!.replace(/["']/g, "").trim().toLowerCase();
  if (name === "symbol") return decodeSymbols(text);
  if (!/^(wing|web)dings/.test(name)) return text;
  return text.replace(/[!-\u009F\u00A1-\u00FF\uF021-\uF0FF]/g, (character) => {
    const code = String.fromCharCode(character.charCodeAt(0) % PRIVATE_USE_OFFSET);
    const index = name === "wingdings" ? WINGDINGS_CODES.indexOf(code) : -1;
    return WINGDINGS_CHARACTERS[index] ?? "\uFFFD";
  });
}

function decodeSymbols(text: string): string {
  return text.replace(/[ -\u00FF\uF020-\uF0FF]/g, (character) => {
    const code = character.charCodeAt(0) % PRIVATE_USE_OFFSET;
    const [start, characters] = SYMBOL_RANGES.findLast(([first]) => first <= code)!;
    return characters[code - start] ?? character;
  });
}
