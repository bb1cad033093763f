# A side of a conflict had the same words twice, or was not listed

- **Found by** the intention checker (`hot_paragraph` 7000512, `traced_words` 8006843).
- **Cause.** A merge can show characters of a side outside its bounds. The range was extended over only the first such piece, and the paragraph that
  lists it was chosen by the old bounds.
- **Fix.** The range includes all shown characters of the side, and decides the paragraph.
- **Test.** `KnownTextFaultsTest.sideAfterStaleSplicesDuplicatesNoWord`, and the second seed in `IntentionTest`.
