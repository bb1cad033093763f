# The simulator waived complete history after an overwritten record

- **Found by:** an independent reader (a model) of the changes to the simulator.
- **How it showed:** when an old copy overwrote a log record that was not mirrored,
  `DirectoryOverwrite` set `mayHaveOverwrittenHistory`. Beyond a repair note, that excused incomplete
  history on every peer and relaxed `checkListedByAnyPeer`.
- **Cause:** one flag served both purposes. The condition was that of the previous release; it had
  been removed and then restored.
- **Fix:** a separate flag, `hasOverwrittenUnmirroredRecord`, excuses only the repair note.
- **Test:** `SimulationTest` passes with the stricter check.
