# Open: a queued merge after an own edit spreads a colleague's value

- **Found by:** an independent tester (a model).
- **Symptom:** Ann's browser queues a key and then "Merge down" of 25. Ben changes 25 to 12 on the same peer. Both rows show 12, with no conflict or notice.
- **Cause:** `ChangedCells` counts an own edit (`+id`) as all earlier edits of its site, and Ben's edit has that site.
- **Considered, not built:** Counting only the own edit's ids, as `BaseVersion.containsId` does. `TableEditResource` saves a command's pins as separate edits, and its reply names only the last edit.
  The pins of the author's earlier commands would then look like a colleague's edits, which can refuse a single user's second command.
- **A fix needs:** A base that covers those pins, without making them undoable, and the first id of each own edit (`UndoHistory.countIds`) in `ChangedCells`, which has only a snapshot.
- **Test:** `QueuedTableCommandTest.mergeOfAnUnseenValueAfterAnOwnEditIsRefusedOrListed` is expected to fail. `ownQueuedCommandsApplyWithoutConflict` must keep passing.
