# Reverting two concurrent edits of a joined paragraph skipped it

- **Found by** a developer (a model), by reading.
- **Cause:** `ConcurrentSplices` combined the splices of one text family only.
- **Fix:** It takes the families that joins connect as one text.
- **Test:** `RevertTest.revertsConcurrentEditsOfJoinedParagraphs` and `revertsConcurrentEditsOfBothJoinedParagraphs`.
- **Cost:** none known.
