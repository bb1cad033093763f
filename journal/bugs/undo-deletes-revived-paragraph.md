# The undo of typing deleted a paragraph with a colleague's word

- **Found by:** `random-typists.spec.ts`, seed 422.
- **Symptom:** Ben typed in an empty paragraph that Ann's undo had deleted, and undid that. The paragraph went to the memory area with the word that Ann was typing in it.
- **Cause:** The first key restores such a paragraph, and its undo repeated the deletion. Only a first text overrides the deletion of an empty paragraph, and Ann's was not the first.
- **Fix:** Each other site's first typing in a revived paragraph writes a keep marker too. A restore without an inverse was tried first: the intention checker refused it, as the undo left an empty paragraph.
- **Test:** `LiveTypingTest.undoOfARevivalKeepsTheParagraphForAConcurrentWord`, and `typing-in-conflict.spec.ts`.
