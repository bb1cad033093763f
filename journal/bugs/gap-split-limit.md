# History behind many lost edits was not stored

**Found by** the author of gap splitting (a model), by calculation, and reproduced in a test.

**How it showed.** After about 35 splits of one history gap, or fewer nested ones, the next failed with "too many gaps for another".

**Cause.** Each split gave a quarter of the remaining part numbers to its first half, however small that was.

**Fix.** The first half gets two part numbers for each of its counters, which suffices for any files and further splits. A quarter remains the upper bound in a gap of more than 2^30 counters.

**Test.** `MissingHistoryTest.gapIsSplitAtAnyNumberOfLostEdits`, in both orders. Both failed before.
