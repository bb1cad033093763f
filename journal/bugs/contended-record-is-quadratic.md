# The record of a paragraph grew with the square of its concurrent authors

**Found by** a study of overload (by a model): 120 authors with ten edits each left 2.6 MB, which each bulk merge encoded twice.

**Cause.** Each author stores the merge that they saw, with all its sides and tombstones. Concurrent edits also rewrote the same archived sides.

**Fix.** [References within a record](../contended-record.md), which is encoded only on demand, and a drawn size for each rewrite. The edits are still quadratic.

**Tests.** `ContendedRecordTest`, in which `editsAreLinearInTheirAuthors` is expected to fail, and `LaggingAuthorsTest.stateHasFewCopiesOfAnArchivedSide`.
