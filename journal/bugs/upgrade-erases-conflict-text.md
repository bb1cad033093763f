# The upgrade erased words in and beside an open conflict of 0.1.0

- **Found by** an independent tester of the operator's tools (a model).
- **Showed:** the inner words of a rewritten sentence, and the "never" of "You mustnever open", were neither shown nor in a side.
- **Cause:** format 1 records only the first and last word of a splice. The reader replaced the whole fused range by one such word.
- **Fix:** `WordChangeVersions` rebuilds each author's text of the whole range. A word that lost only its separator gets it back.
- **Test:** `FormatOneEditsTest.concurrentSplicesLoseNoWordAndShowOnlyAuthoredOnes` merges all pairs of 100 splices that 0.1.0 made, and each with the same splices of this build. 1,636 of those 20,000 merges lost or invented a word before this fix and that of the [fused numbers](upgrade-fuses-numbers.md).
- **Cost:** the former rule stays, for releases of format 2.
