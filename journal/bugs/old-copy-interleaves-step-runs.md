# Two copies of one directory interleaved their steps

- **Found by:** an independent fault tester (a model).
- **Symptom:** Steps written at one index merged as "B1 A1 A2 A3 B2 B3".
- **Cause:** A site extended a run in both directions on one level, and one device's later site encloses the keys of its earlier
  one.
- **Fix:** A run that changes direction goes one level down.
- **Test:** `InterleavingPropertiesTest.runsOfCopiesOfOneDeviceStayWhole`.
- **Cost and limits:** One more segment at each change of direction.
- **Later:** A copy that restarted within its run still enclosed another, and a run was divided after 16 inserts elsewhere. A new child now
  stays in its neighbour's block, one level down after a restart, while its key has at most 8 segments
  (`runOfARestartedCopyOfADeviceStaysWhole`, `KnownMergeFaultsTest.runStaysWholeAfterManyInsertsElsewhereInItsList`).
  Deeper keys now stay in their device's block too (`InterleavingPropertiesTest.runsAtADeeplyNestedKeyDoNotInterleave`), [at any depth](../order-keys.md#blocks-at-every-depth).
