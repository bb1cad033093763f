/** Prints the HTML export, which has the manual's own numbers and names its release or date. */
import { createStateQuery, PRESENT_STATE } from "../../api/release-types";
import { parseDocument } from "../../page/clipboard/html-document";
import type { Workspace } from "./workspace";
import type { StateView } from "./viewer-route";

/** About 1,000 sheets. A browser needs minutes to lay out more. */
const MAX_MARKUP_LENGTH = 5_000_000;

/** That of A4 within its margins. */
const PRINTED_WIDTH = "170mm";

export const TOO_LONG_MESSAGE =
  "That is more than about 1,000 sheets, which the browser cannot print at once. " +
  "Print it by chapters, or download it as a PDF volume.";

/** Shows `html` in the shadow root of `host`, apart from the editor's styles; returns its sheet. */
export function showDocument(host: HTMLElement, html: string): CSSStyleSheet {
  const { body, sheet } = parseDocument(html);
  const shadow = host.shadowRoot ?? host.attachShadow({ mode: "open" });
  shadow.adoptedStyleSheets = [sheet];
  shadow.replaceChildren(body);
  return sheet;
}

/** Such a format has change bars, and a visible placeholder for a picture that has not arrived. */
export function isRenderedFormat(format: string): boolean {
  return ["html", "site", "pdf"].includes(format);
}

export function createExportQuery({ state, baseline, node, hull }: StateView, format: string) {
  const isRendered = isRenderedFormat(format);
  return {
    ...createStateQuery(state, isRendered ? baseline : null),
    format,
    node,
    hull,
    allowMissing: isRendered,
  };
}

function isPrintable(html: string): boolean {
  return html.replace(/ src="data:[^"]*"/g, "").length <= MAX_MARKUP_LENGTH;
}

function removePrintout(): void {
  document.querySelector(".printout")?.remove();
  document.adoptedStyleSheets = [];
}

/** Makes `html` all that the browser prints, until the next `afterprint`. */
function addPrintout(html: string): HTMLElement {
  removePrintout();
  const printout = Object.assign(document.createElement("div"), { className: "printout" });
  // A shadow root's page rules have no effect, and they hold the footer of each sheet.
  const pageSheet = new CSSStyleSheet();
  for (const rule of showDocument(printout, html).cssRules) {
    if (rule instanceof CSSPageRule) pageSheet.insertRule(rule.cssText, pageSheet.cssRules.length);
  }
  document.adoptedStyleSheets = [pageSheet];
  shrinkWideTables(document.body.appendChild(printout));
  return printout;
}

/** A browser cuts off the columns that do not fit on the sheet. */
function shrinkWideTables(printout: HTMLElement): void {
  Object.assign(printout.style, { display: "block", width: PRINTED_WIDTH });
  const { right } = printout.getBoundingClientRect();
  const tables = Array.from(
    printout.shadowRoot!.querySelectorAll<HTMLElement>("table:not(table *)"),
  );
  const scales = tables.map((table) => {
    const { left, width } = table.getBoundingClientRect();
    return (right - left) / width;
  });
  tables.forEach((table, index) => {
    if (scales[index]! < 1) table.style.zoom = String(scales[index]);
  });
  Object.assign(printout.style, { display: "", width: "" });
}

/** Gives each sheet a footer when the page itself is printed. */
function addFooter(status: string): void {
  const sheet = new CSSStyleSheet();
  const content = CSS.escape(`${status}, printed ${new Date().toLocaleString("en-GB")}`);
  sheet.replaceSync(`@page { @bottom-left { content: "${content}"; font: 8pt sans-serif; } }`);
  document.adoptedStyleSheets = [sheet];
}

function describePrintedPage({ viewer, navigation, saveState }: Workspace): string {
  if (viewer.view.value?.state.release || viewer.view.value?.hull) {
    return `Part of ${document.querySelector(".viewer-banner strong")!.textContent}`;
  }
  const isPage = viewer.view.value === null;
  if (isPage && navigation.section.value?.state === "deleted")
    return "Not a release: DELETED section";
  return isPage && saveState.value.unsavedCount > 0
    ? "Not a release: unsaved draft"
    : "Not a release";
}

/** Opens the browser's print dialog for `html`. Returns false if it is too long. */
export async function printDocument(html: string): Promise<boolean> {
  if (!isPrintable(html)) return false;
  const images = addPrintout(html).shadowRoot!.querySelectorAll("img");
  await Promise.allSettled(Array.from(images, (image) => image.decode()));
  print();
  return true;
}

/** Makes the browser's own Print command print the open section with its subsections. */
export function enablePrinting(workspace: Workspace): void {
  addEventListener("afterprint", removePrintout);
  addEventListener("beforeprint", () => {
    if (document.querySelector(".printout")) return;
    const shown = workspace.viewer.view.value;
    const node = shown
      ? document.getElementById("viewer-sheet")?.dataset.section
      : workspace.navigation.sectionId.value;
    // The export lacks deleted sections and unsaved text, so the page itself is printed then.
    const isExported =
      workspace.navigation.section.value?.state !== "deleted" &&
      workspace.saveState.value.unsavedCount === 0;
    if (!node) return;
    const view = { state: PRESENT_STATE, baseline: null, ...shown, node };
    const html =
      (shown !== null || isExported) &&
      workspace.monitor.connection.value === "connected" &&
      workspace.api.getTextBlocking("/export", createExportQuery(view, "html"));
    if (html && isPrintable(html)) return void addPrintout(html);
    addFooter(describePrintedPage(workspace));
    const message = `Only what the page shows is printed. ${html ? TOO_LONG_MESSAGE : ""}`;
    workspace.feedback.showNotice({ message, tone: "warning", key: "print", isPersistent: true });
  });
}
