# A start on a full disk left an edit without a mirror

- **Found by:** the simulator, seeds 20012333 (a received edit) and 31018675 (a local edit).
- **Symptom:** After a crash, a start on a full disk showed an edit that the mirror lacked, and a retry could acknowledge it. A copy over the directory then lost it.
- **Cause:** The start truncated the mirror, and so gave away its reserved space, before it completed it. Received edits reserved no space there.
- **Fix:** The start fills the allocated space first. Received edits reserve space in the mirror if there is some.
- **Tests:** `MixedCopiesTest.editThatAStartOnAFullDiskAcknowledgesSurvivesAnOldCopy` and `receivedEditThatAStartOnAFullDiskShowsSurvivesAnOldCopy`.
- **Cost:** A received edit causes twice the zero writes.
- **Still open:** The mirror may have no space: the disk had room for one copy, or a power loss dropped the allocation. The peer can then write no second copy,
  and the overwrite destroys the only one. Refusing the edit would not keep it either. It is lost only if its author's disk is lost too, or it was first acknowledged to a retry in that state.
  `receivedEditWithRoomForOneCopySurvivesAnOldCopy` is expected to fail.
- **Confirmed by a second reader (a model):** `WriteAheadLog.extendFiles` goes on without room in the mirror only for a received edit, and refuses a new save. In the test, the old copy replaces the one log that has the record,
  so no file of the directory has the edit or its id, and the result equals an old disk. The author still has it. The test's expectation could be met by not showing the edit, which would keep no more data.

A received edit without room in the mirror is [now refused](received-edit-confirmed-before-mirror.md), so its author goes on counting it as unsent.
