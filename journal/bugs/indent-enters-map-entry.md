# Indent put a DITA section into the map entry

- **Found by:** a developer (a model), by reading; then reproduced in the browser.
- **Symptom:** Outdent and Indent did not return a section to its topic.
- **Cause:** The row stands for the entry, its topic and the body, and the move named the entry.
- **Fix:** Indent, Move to and a drop choose the body (`findDestination`), unless that would put the row before others.
- **Test:** `imported-markup.spec.ts`, "an indent returns an outdented DITA section to its topic".
