/**
 * Draws colleagues' carets over the sheet. The caret keys of Chromium stop at a widget in the text,
 * and those of Firefox at generated content, and at an element that starts a line.
 */
import type { PageSession } from "../sync/session";
import { locateCursor } from "./decorations";
import type { Editor } from "./editor";

export class CaretOverlay {
  private readonly element = document.createElement("div");

  constructor(
    private readonly sheet: HTMLElement,
    private readonly editor: Editor,
    private readonly session: PageSession,
  ) {
    this.element.ariaHidden = "true";
    sheet.append(this.element);
    new ResizeObserver(() => this.drawCarets()).observe(sheet);
    // A wide table or listing scrolls inside the sheet.
    sheet.addEventListener("scroll", () => this.drawCarets(), { capture: true, passive: true });
  }

  drawCarets(): void {
    const { collaborators, index, view } = this.editor;
    const carets = collaborators.flatMap(({ name, color, cursor }) => {
      const location = locateCursor(this.session.model, index, cursor);
      if (!location) return [];
      const origin = this.sheet.getBoundingClientRect();
      const { left, top, bottom } = view.coordsAtPos(
        Math.min(location.head, view.state.doc.content.size),
      );
      const caret = Object.assign(document.createElement("div"), {
        className: "page-remote-caret",
      });
      caret.dataset.name = name || "Someone";
      caret.style.setProperty("--cursor-color", color);
      Object.assign(caret.style, {
        left: `${left - origin.left - 1}px`,
        top: `${top - origin.top}px`,
        height: `${bottom - top}px`,
      });
      return caret;
    });
    if (carets.length + this.element.childElementCount > 0) this.element.replaceChildren(...carets);
  }
}
