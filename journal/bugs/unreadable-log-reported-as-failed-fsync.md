# An unreadable log was reported as a failed fsync

- **Found by:** a long run of the simulator, at seeds 7001289 and 7012898.
- **How it showed:** the peer stopped with "fsync of 00000001-0.wal failed (... is unreadable at
  offset 0 ...)" and waited for an operator, instead of repairing itself.
- **Cause:** a sync also reads the log, to restore a replaced file or to fill a gap in the mirror.
  `WriteAheadLog.createFailure` gave every I/O error of a sync the code `FAILED`.
- **Fix:** an `UnreadableDataException` has the code `CORRUPT` and requests a repair, as for other
  readers. The save that waits for that sync still gets an error.
- **Test:** `DisturbedDirectoryTest.unreadableLogDuringASyncRequestsARepair`.
- **Cost:** none.
