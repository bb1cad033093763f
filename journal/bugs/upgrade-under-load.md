# The upgrade from 0.1.0 under load failed in 2 of 10 runs

- **Found by** `keel-check run --peers 4 --nodes 10000 --rounds 2 --upgrade-from`. A seed does not fix the timing.
- **Two words were fused.** `FormatOneHead` pieced a recorded word together from the characters of removed neighbours, and so took its space for removed.
  It now prefers a contiguous match, and a space shares the fate of the word before it.
  Test: `FormatOneEditsTest.wordOfFormatOneIsNotPiecedTogetherFromRemovedNeighbors`.
- **One peer listed a conflict more than the others.** A merge with format 1 restored a word in a deleted paragraph, and the check for late edits
  trusted a flag that covers only stored text. Test: `wordThatAMergeRestoresInADeletedParagraphIsAConflictInEachOrder`.
- **Later:** [another rule infers the spaces](first-release-upgrade-blanks-a-word.md). An earlier run had two paragraphs in the wrong order; that has not recurred.
