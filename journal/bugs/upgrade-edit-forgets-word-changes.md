# After any edit on an upgraded laptop, its edits of 0.1.0 merged to words that nobody wrote

- **Found by** a developer (a model), as a test that was expected to fail. A throwaway fuzzer that loads both releases' `core` showed its extent.
- **Showed:** two laptops changed 345 to 34C and to 3G on 0.1.0. One was upgraded and edited elsewhere in the paragraph. The merge read 3GC, with no conflict.
  Of 2,000 histories in which three peers make eight edits in one sentence, 586 showed such a word, 114 of them with no conflict, and 167 more had one in a side.
- **Cause:** the first edit removed the paragraph's word changes, which are the only record of the edits of 0.1.0.
- **Fix:** they stay, and a head covers those that its author saw. A head that has not seen one has a gap there. If no head has seen all,
  `FormatOneHead` stands for their merge, so that some version is complete; an earlier attempt without it had blanked most ranges.
- **Also fixed:** an upgraded site that had only inserted counted as one of format 1 once its head was replaced. The recorded words now tell them apart.
- **Failed first:** aligning a recorded word by its longest common subsequence pieced it together from removed neighbours. And an open edit has no head,
  so its second operation merged the word changes again; the first edit now stores a merge, even an empty one.
- **Tests:** `concurrentSplicesShowOnlyAuthoredWordsAfterEachAuthorHasEditedAgain`, `deletionOfFormatOneFusesNoWordAfterAnotherEdit` and
  `typingOfASiteWithoutAHeadDoesNotFuseWithAWordOfFormatOne` in `FormatOneEditsTest`.
- **Cost:** a paragraph keeps the word changes of 0.1.0 for good, and each merge of it reads its whole text. Not timed.
- **Open:** of 2,500 such histories, one shows a fragment and ten have a fused word in a side, each in a listed conflict
  (`lateDeletionBesideAStoredConflictOfFormatOneShowsNoFragment`, expected to fail). **Failed attempt:** a gap wherever a recorded word cannot be aligned.
  The same history then fused two other words.
