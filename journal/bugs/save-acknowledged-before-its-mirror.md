# A save was acknowledged while it had one copy

**Found by** the simulator (seed 116), which excused it. An independent operator tester (a model) found the space that a refused edit kept.

**How it showed.** After a full disk or a power loss, one damaged or overwritten log record lost saved edits. A refused edit took all free space.

**Cause.** The mirror had no reserved space, its errors were ignored, and it was synced a second later. A failed reservation kept its zeros.

**Fix.** A local edit reserves room in both files, or in neither. Its reply waits for the sync of the mirror and of its name. The two excuses are removed from the simulator.

**Tests.** `LogMirrorTest.fullDiskAcknowledgesOnlyEditsThatTheMirrorHolds`, which replaces a test that asserted the gap, `zeroedTailIsRestoredAfterAPowerLoss` and `refusedEditTakesNoSpace`.
`RepairOnProcessTest.saveThatTheMirrorCannotStoreIsNotAcknowledged` likewise replaces a test that required the acknowledgement.
A planted bug must now omit both syncs to lose an edit; `PlantedBugTest` also requires the omission of one to be caught.

**Failed attempt.** After a failed sync the mirror was copied again from offset 0, and so inherited damage of the log (1 of 12,000 seeds). Only unsynced bytes are now.

**Cost.** Three syncs for each group of saves instead of one. In three alternating runs of 1,000 saves over HTTP, at a load average of 55 on 32 cores,
the median rose from 6.9, 4.4 and 3.3 ms to 10.8, 5.6 and 4.2 ms, and p99 went from 24, 19 and 16 ms to 33, 21 and 14 ms.

**What remains.** On Windows a save does not wait for a rename that another program blocks, since a virus scanner would delay every save.
