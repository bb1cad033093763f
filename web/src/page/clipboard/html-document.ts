const STYLE_ELEMENT = /<style\b[^>]*>([^]*?)<\/style\s*>/gi;

/**
 * Parses `html` as an inert document. Its style elements become one separate sheet, because the
 * browser reports even an inert one as a breach of the content security policy.
 */
export function parseDocument(html: string): { body: HTMLElement; sheet: CSSStyleSheet } {
  const { body } = new DOMParser().parseFromString(html.replace(STYLE_ELEMENT, ""), "text/html");
  const sheet = new CSSStyleSheet();
  sheet.replaceSync(Array.from(html.matchAll(STYLE_ELEMENT), ([, css]) => css).join("\n"));
  return { body, sheet };
}
