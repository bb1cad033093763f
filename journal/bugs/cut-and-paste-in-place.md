# A cut that was pasted at its own caret changed the structure

- **Found by:** an independent tester (a model).
- **Symptom:** A cut from the second paragraph of a hull-marked step to the end of the next step came back inside the marked step, so other hulls lost that step.
- **Cause:** A copy does not say at which depth a selection that starts inside a block continues, so the paste guessed.
- **Fix:** The cut records where each block and fragment was (`cut-origin.ts`). A paste at the unchanged caret puts them back. Paragraphs from within one step are copied as lines. Pasting by undo was rejected, because the next undo must then cut again, and an undo needs the peer.
- **Test:** `cut-and-paste.spec.ts`, with seeded documents and selections.
