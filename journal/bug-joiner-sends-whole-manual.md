# Open: a joiner without history sends the whole manual for two edits

- **Found by:** an independent storage tester (a model).
- **Symptom:** With 400,000 nodes, five peers that lacked two edits needed 18 to 23 s and 16 MB each. The result is right.
- **Cause:** One edit is only part of the joiner's state, and `StateComposer` sends every node.
- **Options, rejected on paper and not built:**
  - Omit the nodes that have no entry beyond the receiver's version. A removal leaves no trace in the state, so removals would be lost.
  - Omit the nodes whose hashes equal the receiver's. The result is valid only for that receiver at that version, but compositions are logged, merged later and relayed. One version could then have two states.
  - Fetch recent history before a join counts. This is safe, and the next thing to try. It lengthens each join, and does not help a receiver that is further behind.
- **Test, expected to fail:** `StateWithoutHistoryTest.differenceOfOneEditDoesNotGrowWithTheManual`.
