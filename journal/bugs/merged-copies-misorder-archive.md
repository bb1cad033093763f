# Two merged copies gave an archive out of causal order

- **Found by:** the simulator, seed 20067085.
- **Symptom:** The repair had to sort an archive file of an undamaged disk.
- **Cause:** `HistorySelection` compared the counters of each site only, so it put a file of one copy before a file of the other that held its predecessors.
- **Fix:** A file fits only if the predecessors that it names fit too. Of equally complete selections, an exact chain of versions wins.
- **Test:** `MixedCopiesTest.archiveFileIsNotSelectedBeforeItsPredecessorInTheOtherCopy`.
- **Limit:** A file of format 1 or 2 names no predecessors, and a log only their digest. The sort of the repair and the scrub stays for those.
