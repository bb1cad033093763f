# The conflict index took results from a release's view, and from other builds

Found by a model that reviewed the fix of [two other faults of the index](conflict-index-misses-changes.md).

| Fault | Cause | Fix |
| --- | --- | --- |
| Issuing a release could store a node's conflicts in the release's order in the document's index. A rebuilt release kept the index from before its stored content arrived. | A view with a release's content or rules shared the index of its document. | Such a view has an index of its own, which ends when the content changes. A release counts its conflicts before it sets that content. |
| An index from another build of the same release was used, with any error that it had. | The file named only the release and its merge rules. | It names a checksum of the classes of `core`. `keel verify` compares a usable index with a full search. |

- **Tests:** `StoredConflictIndexTest.everyStateEqualsFullSearchWhileForksAreOpen` interleaves edits, catch-ups, retained and released snapshots, restarts and listings by seed.
  It fails without the first fix here and without that for a copied snapshot, but missed the switch to a fork, which the denser `equalsFullSearchAfterDeletionsAndMovesDuringACatchUp` finds.
  `ConflictListPropertiesTest` interleaves checks, releases, past states and restarts through the API of two peers. Also `indexOfAnotherBuildIsRebuilt` and `verificationReportsAWrongIndex`.
- **Cost:** The first list after a change of the build searches the whole manual, and so does `keel verify` where an index is stored.
