# A malformed remote edit can remove half of a surrogate pair

- **Found by** `EditFuzzTest`, in a trial run with surrogate pairs in its sample history (1 of 20,000 cases).
- **Showed as** a text that differs after the state is stored and opened again.
- **Cause.** The range of a remote removal is not checked against surrogate pairs, and UTF-8 cannot store the remaining half. Local operations are checked.
- **Fix.** None was tried. The simulator types surrogate pairs; the sample history of the fuzz tests is unchanged and has none.
- **Test.** `EditFuzzTest.mutatedRemovalOfASurrogatePairIsRefusedOrStoredUnchanged`, expected to fail.
