# A revert changed an exponent

- **Found by** a developer (a model), from a storage tester's lead that an undo which is planned from the history differs from the stored one.
  A throwaway copy of the intention checker planned every undo, and failed 241 of 3,000 `marks` and 161 of 3,000 `exponents` histories. It showed no fused words.
- **Symptom.** Reverting an edit of another word turned 90⁵ into 905, or the reverse. Reverting an exponent applied although the digits had changed.
- **Causes.** The first edit after a merge stores that merge, and its marks counted as the author's change. A planned inverse had no guard for the number.
  The marks that a choice had removed were restored before some of their characters.
- **Fix.** An edit delimits the marks of its merge; in one of format 2, they lie between the merge's text and its sides. `InverseRecorder` adds the guard, and orders the marks.
- **Tests.** `ConflictChoiceTest` and `FormatTwoEditsTest`.
- **Cost.** Two more steps in an edit that stores merged marks.
- **Open.** The revert of a splice against an old `revision` does not show the side that it hid. It is reported as skipped, and the conflict stays listed (`ConflictChoiceTest`, also an expected failure).
  That splice stores its merge, so no head proves that the side has only its change. [Swapping the sides](../undo-in-a-conflict.md#the-exception-a-disputed-choice) was built, and invented a word.
  That copy of the checker still had a wrong mark in 2 of 2,000 `marks` histories, and an added space in 1 of 2,000 `traced_characters` histories; see [the mark](reverted-revert-drops-mark.md) and [the space](reverted-choice-adds-space.md).
