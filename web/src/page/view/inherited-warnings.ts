/** The warnings of the enclosing sections, above the page's title. They are not editable here. */
import { DOMSerializer, type DOMOutputSpec } from "prosemirror-model";
import type { InheritedWarning } from "../model/presentation";
import { convertImages } from "./render";

export class InheritedWarningList {
  private readonly element = document.createElement("div");
  private shownJson = "[]";

  constructor(sheet: HTMLElement) {
    sheet.prepend(this.element);
  }

  showWarnings(warnings: readonly InheritedWarning[]): void {
    const json = JSON.stringify(warnings);
    if (json === this.shownJson) return;
    this.shownJson = json;
    if (warnings.length === 0) return this.element.replaceChildren();
    const list: DOMOutputSpec = [
      "section",
      { class: "page-inherited", "aria-label": "Warnings from the enclosing sections" },
      ["p", { class: "detail" }, "From the enclosing sections:"],
      ...warnings.map(renderWarning),
    ];
    this.element.replaceChildren(DOMSerializer.renderSpec(document, list).dom);
  }
}

function renderWarning({ node, hasConflict, elements }: InheritedWarning): DOMOutputSpec {
  const attributes = {
    class: "page-reused",
    title: "Click to edit this warning where it is written.",
    "data-action": "open",
    "data-target": node,
  };
  const notices = hasConflict
    ? [
        [
          "p",
          { class: "page-conflict" },
          "This warning has an open conflict. Open it to see the other version.",
        ],
      ]
    : [];
  return ["div", attributes, ...elements.map(convertImages), ...notices];
}
