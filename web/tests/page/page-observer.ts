/** Records what the input of a randomized test does to a page. */
import type { Page } from "@playwright/test";
import type { Intent } from "../../src/page/sync/intents";

interface Observations {
  /** Characters that a key or paste took off the page. */
  removed: string[];
  inTitles: string[];
  notices: string[];
}

/** Compares the page before each input event and directly after it, before any reply arrives. */
export function observePage(page: Page) {
  return page.evaluateHandle(() => {
    const observations: Observations = { removed: [], inTitles: [], notices: [] };
    const locateCharacters = () => {
      const fields = document.querySelectorAll<HTMLElement>("[data-text], [data-label]");
      return new Map(
        [...fields].flatMap((field) => {
          const copy = field.cloneNode(true) as Element;
          copy.querySelectorAll(".ProseMirror-widget").forEach((widget) => widget.remove());
          return Array.from(
            copy.textContent,
            (character) => [character, field.dataset.text] as const,
          );
        }),
      );
    };
    type Characters = ReturnType<typeof locateCharacters>;
    const compareWith = (before: Characters) => {
      const after = locateCharacters();
      for (const [character, node] of after) {
        if (node === undefined && !before.has(character)) observations.inTitles.push(character);
      }
      for (const character of before.keys()) {
        if (!after.has(character)) observations.removed.push(character);
      }
    };
    // Input that waited for the peer runs outside any event. It stores its intent, and then renders.
    const setItem = localStorage.setItem.bind(localStorage);
    const inputKeys = new Set<string>();
    Storage.prototype.setItem = (key, value) => {
      setItem(key, value);
      if (!key.includes(".page-queue.")) return;
      // Only input adds an intent, or rewrites the text or label of an unsent one.
      const keys = (JSON.parse(value) as { intents: Intent[] }).intents.map((intent) =>
        JSON.stringify(intent, ["group", "idempotencyKey", "text", "operation", "label"]),
      );
      if (!inputKeys.has(keys.at(-1)!)) void Promise.resolve(locateCharacters()).then(compareWith);
      for (const inputKey of keys) inputKeys.add(inputKey);
    };
    let before = locateCharacters();
    const comparePages = () => compareWith(before);
    for (const type of ["keydown", "beforeinput", "paste"]) {
      addEventListener(type, () => (before = locateCharacters()), { capture: true });
    }
    for (const type of ["keydown", "keypress", "beforeinput", "input"])
      addEventListener(type, comparePages);
    document
      .querySelector(".page-sheet")!
      .addEventListener("paste", comparePages, { capture: true });
    const notices = document.querySelector("[data-testid=notices]")!;
    new MutationObserver(() => observations.notices.push(notices.textContent)).observe(notices, {
      childList: true,
      subtree: true,
      characterData: true,
    });
    return observations;
  });
}

/** Returns a growing list of the edits that `pages` send, for the report of a failure. */
export function recordEdits(pages: Page[]): string[] {
  const lines: string[] = [];
  for (const [index, page] of pages.entries()) {
    page.on("response", (response) => {
      if (!response.url().endsWith("/edits")) return;
      lines.push(`page ${index}, status ${response.status()}: ${response.request().postData()}`);
    });
  }
  return lines;
}
