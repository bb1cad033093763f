# Deleting the first column of an edited copy of a merged cell failed

- **Found by** the intention checker's `spans` workload, in 4 of 5,000 histories; a model diagnosed it.
- **Showed:** one user deletes a merged cell's first row, changes its value, and deletes its first column. The edit failed with an `IllegalStateException`.
- **Cause:** `EntryCopies.hasCurrentSource` listed all children of the deleted original. That needs the record index, which an edit cannot read.
- **Fix:** for a deleted node it reads the children that a restore would bring back.
- **Test:** `MergedCellTest.editedCopySurvivesDeletionOfItsFirstColumn`.
- **Cost:** none known.
