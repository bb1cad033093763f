# The same word, added by two people, showed twice

- **Found by** an independent tester of the merge rules (a model).
- **Symptom.** " not" after "must" and "not " before "be" merged to "must not not be", with no conflict. Deleting either copy of a doubled word removed both.
- **Cause.** The common space divided the two changes into two hunks, which were never compared.
- **Fix.** `HunkFinder` unites two adjacent hunks if two versions have the same text, or the same new word, on different sides of that space.
- **Test.** `QuantityMergeTest`.
- **Cost.** Insertions that would repeat a word conflict, unless their authors are typing live.
