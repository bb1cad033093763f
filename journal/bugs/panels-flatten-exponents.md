# Panels quoted 10⁴ as 104, and 20 ±2 as 202

- **Found by:** a developer (a model), by reading; then reproduced in the browser. An independent tester of the clients (a model)
  found the tolerance.
- **Symptom:** History, the memory area, Edits, Changes, previews, comparisons and conflict cards showed a number that nobody
  wrote.
- **Cause:** Their replies had stored text without marks. The first fix knew only DocBook's elements, and only History and the
  memory area.
- **Fix:** Changes and conflict sides have marks too, and every panel quotes through `flattenScripts`.
- **Test:** `panels.spec.ts`, "… quotes …"; `imported-markup.spec.ts`, "the panels quote an imported …".
- **Regression:** The marks of a change ignored its paragraph breaks, which gave 1⁰6. An independent tester (a model) found it;
  `panels.spec.ts` has the case.
- **Cost and limits:** A quotation omits generated units. `before` and `after` stay the stored text, because highlights need its
  offsets.
