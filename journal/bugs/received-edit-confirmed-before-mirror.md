# A received edit was confirmed before its mirror held it

- **Found by:** an independent tester (a model).
- **Symptom:** A nearly full laptop confirmed an edit. Its author's disk was lost, an older copy was put over the laptop, and the edit was gone.
- **Cause:** Only a local edit reserved space in the mirror, synced it and renamed it. So even with free space, a copy from the same run overwrote both files.
- **Fix:** Every record with edits is treated alike, so `WriteAheadLog.isDurable` means the same for saves, confirmations, receipts and exchange files.
- **Test:** `ConfirmedEditsTest.olderCopyLosesNoConfirmedEditOrHistory`, `LogMirrorTest.remoteEditIsInTheMirrorOnceItIsDurable`.
- **Replaced tests:** `receivedEditWithRoomForOneCopySurvivesAnOldCopy`, `remoteEditThatFillsTheDiskDoesNotFailAnEarlierSave` and `saveIsRefusedIfAnUnsyncedEarlierLogHasNoRoomInItsMirror` began with a received edit that fits into the log alone. The first two now require its refusal; the state of the third no longer exists.
- **Cost:** Each sync of received edits, about one a second, also syncs the mirror and the directory. A disk with room for one copy refuses the edit until there is space.
