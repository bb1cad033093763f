# Far joiners of a small manual waited for each other for over 10 s

- **Found by:** the simulator, seed 430013503.
- **Symptom:** The last of five joiners had no manual 10 s after the faults.
- **Cause:** The source stayed reserved for 2 s and eight round trips after each far upload, even one of 1,650 bytes.
- **Fix:** That time is at most four times the upload's duration.
- **Test:** `SitesTest.farJoinersOfASmallManualDoNotWaitForEachOther`. The seed no longer shows the fault, but any change of the protocol changes its schedule.
