# Edits of 0.1.0 and of an upgraded peer merged to "1112 bar"

- **Found by** an independent tester of the operator's tools (a model).
- **Showed:** one author deleted "10 to " of "10 to 12 bar", and the other changed 10 to 11. No conflict was listed. Where one was, the upgraded author's side was a fragment.
- **Cause:** an edit of format 1 writes no head and no tombstone, so the text merge did not run. A second, weaker rule compared single words.
- **Failed attempt:** widening that rule left 881 of 10,000 pairs wrong. It cannot see what the upgraded author removed outside the word.
- **Fix:** `FormatOneHead` derives one head for all such edits, with a gap for what each may have removed, and the ordinary merge decides. Aligning the recorded word with the tombstones tells which characters both removed; without that, 1,000 pairs were wrong.
- **The first version failed the upgrade under load.** Format 1 records no white space, so a word that both releases deleted left a space, and the derived head
  was taken for a later version of a hidden side, which was then dropped. A throwaway fuzzer that loads both releases' `core` found 63 failures in 1,000 histories.
  A later run showed a hidden word that returned without its space (`hiddenWordOfFormatOneReturnsWithItsSpace`),
  and another that removals by code unit divided a surrogate pair (`deletionOfFormatOneDividesNoSurrogatePair`).
- **Test:** `FormatOneEditsTest.concurrentSplicesLoseNoWordAndShowOnlyAuthoredOnes`.
- **Cost:** the 0.1.0 author's text is always the shown side. The other has `[…]`, as no state holds what 0.1.0 removed; the node's history has it whole.
- **Later:** [the next edit had removed the word changes](upgrade-edit-forgets-word-changes.md), and with them the gaps.
