# An undo of 0.2.0 turned a colleague's 20⁶ into 206

- **Found by** an independent tester of merges (a model), by reading the code. Edits that 0.2.0 made reproduced it.
- **Showed:** a laptop with 0.2.0 typed 10⁶ and undid that. An upgraded peer had meanwhile changed the number or its unit. Its version, shown or hidden, lost the superscript.
- **Cause:** that undo removes the mark without a tombstone, so the merged state had no record of it.
- **Fix:** an edit stores a backup of each mark that another site typed on a part of a number in its paragraph (`MarkBackups`). The merge reads one only if the mark
  and its characters are gone, and nothing else records that.
- **Test:** `FormatTwoEditsTest.undoRemovesNoExponentFromAConcurrentVersion`.
- **Cost:** one more entry for each such mark, also in a new manual, as a mark does not say which release wrote it.
- **Open:** if both edits were made on 0.2.0, neither wrote a record, and the merged state has none to read. The history has the mark, but a merge must give
  the same result on a peer without history. The conflict is listed (`undoRemovesNoExponentFromAConcurrentVersionOfFormatTwo`, expected to fail).
