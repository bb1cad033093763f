# A revert and a page of edits took up to 90 s on a contended paragraph

**Found by** measurements (by a model) of a manual that 150 peers had written, and of a paragraph after 1,000 splits and joins.

**Cause.** A revert merged the text after every edit of its history. A page of edits replayed that history twice for each item, and copied the entries for each step.

**Fix.** A revert derives only the versions that it compares. The items of a page share one replay of their common prefix ([figures](../contended-record.md#merges-and-reads)).

**Tests.** `RecoveryPagesTest`, and `ContendedCostTest.pageOfEditsReplaysTheirCommonHistoryOnce`.
