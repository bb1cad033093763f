# A danger box was exported as a caution or a note

- **Found by:** an independent tester (a model).
- **Symptom:** A DocBook `<sidebar role="danger">` was headed “Caution” in an S1000D export and “Note” in a DITA export. A paragraph or step with that role had no level in S1000D.
- **Cause:** A regression of [keeping warning boxes](word-in-dita-export-loses-table-number.md). The element was chosen by the vocabulary alone.
- **Fix:** A box for a danger or warning becomes a warning, and one for a caution a caution. Where the element would lose the level or state another, it starts with the signal word, unless its title or text has that already. A box of no known level is still a caution in S1000D, so that it governs what follows.
- **Test:** `WarningsTest.boxKeepsItsLevelInAnotherVocabulary` and `levelThatNoAttributeKeepsIsWrittenOnce`.
