/** Prints the whole section when the page holds only a part of it. */
import type { PageHost } from "../../page-contract";
import { parseDocument } from "../html-document";
import type { PageSession } from "../sync/session";

/** About 1,000 sheets. A browser needs minutes to lay out more. */
const MAX_HTML_LENGTH = 5_000_000;

/** While the browser prints, `root` shows the section's HTML export instead of a partial page. */
export function enablePrinting(root: HTMLElement, host: PageHost, session: PageSession): void {
  addEventListener("afterprint", () => root.querySelector(".page-printout")?.remove());
  addEventListener("beforeprint", () => {
    const { nodes, section } = session.model;
    if (![...nodes.values()].some((node) => node.window ?? node.isCollapsed)) return;
    const html =
      host.isPeerAnswering() &&
      host.api.getTextBlocking("/export", { format: "html", node: section });
    if (html && html.length <= MAX_HTML_LENGTH) return root.append(createPrintout(html));
    const reason = html
      ? "It is too long for the browser: use keel export."
      : "Keel is not answering.";
    const message = `Only what the page shows of this section is printed. ${reason}`;
    host.showNotice({ message, tone: "warning", key: "page", isPersistent: true });
  });
}

/** The shadow root keeps the export's style sheet apart from the editor's. */
function createPrintout(html: string): HTMLElement {
  const { body, sheet } = parseDocument(html);
  const printout = Object.assign(document.createElement("div"), { className: "page-printout" });
  const shadow = printout.attachShadow({ mode: "open" });
  shadow.adoptedStyleSheets = [sheet];
  shadow.append(body);
  return printout;
}
