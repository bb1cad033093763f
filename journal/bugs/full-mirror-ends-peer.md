# A remote edit that filled the disk ended the peer

**Found by** an independent storage tester (a model), on real peers. It was a regression of making a save wait for the mirror.

**How it showed.** With 150 KB free, a save and a remote edit of 110 KB shared one fsync. The peer exited with "fsync failed (No space left on device)".

**Cause.** A save waited for more of the mirror than it had reserved: also for the remote records after it, which reserve room only in the log.
Reading the code showed a second case: the records of a sealed log that no fsync had covered yet.

**Fix.** A save waits for the mirror only up to its own end, and reserves the whole of each sealed log. Later records are copied once there is room.

**Tests.** `LogMirrorTest.remoteEditThatFillsTheDiskDoesNotFailAnEarlierSave` and `saveIsRefusedIfAnUnsyncedEarlierLogHasNoRoomInItsMirror`. Both failed before.
