import type { Editor } from "./editor";

/**
 * A browser cannot defer a composition. One that follows blocked input is shown at the old caret,
 * and its result is typed after that input.
 */
export function watchDeferredCompositions(editor: Editor): void {
  const { deferredInput, view } = editor;
  const finishComposition = () => {
    if (!deferredInput.isComposing || (view.composing && view.hasFocus())) return;
    editor.flushInput();
    deferredInput.isComposing = false;
    editor.render();
    deferredInput.runReadyInput();
  };
  view.dom.addEventListener(
    "compositionstart",
    () => (deferredInput.isComposing ||= deferredInput.isBlockedByTable),
    { capture: true },
  );
  view.dom.addEventListener("compositionend", ({ data }) => {
    if (deferredInput.isComposing && data) deferredInput.deferInput(() => editor.typeText(data));
  });
  for (const type of ["compositionend", "blur"]) {
    view.dom.addEventListener(type, () => setTimeout(finishComposition));
  }
}
