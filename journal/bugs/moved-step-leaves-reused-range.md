# Swapping two steps removed one from a range that reuses them

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A task reuses Stop to Open by `conref` and `conrefend`. After Stop moved below Vent, the reuse lacked Vent, with no notice.
- **Cause:** DITA defines the range as the siblings between two ids, and the source's page does not know that a step ends one.
- **Wrong guess:** A fix seemed to need an edit of each referring element with the move, because a wider range in the HTML would differ from what
  a DITA tool makes of the XML. But the export already writes out any reference that it cannot express.
- **Fix:** The range also has the adjacent siblings that were imported between its ends, which their ids tell. The XML export then writes out the content.
- **Limits:** A step that is moved to another parent leaves the range. If the two ends change order, the reuse reads `[missing: …]`.
- **Tests:** `SplitReuseTest.itemThatPassesAnEndOfItsRangeStaysReused`, and "swapping the first two items …" in `imported-blocks.spec.ts`.
