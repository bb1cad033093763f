# A repair turned "Work offline" off

- **Found by:** an independent tester of recorded histories (a model).
- **How it showed:** A peer that worked offline found a damaged file, repaired it in the same process, and sent its edits.
- **Cause:** A repair starts a new peer from the command's options, and the switch is not among them.
- **Fix:** The stopped peer hands the switch to the next. One that must join again goes online, since it cannot be read or switched before.
- **Test:** `RepairOnProcessTest.repairKeepsTheOfflineSwitch`.
