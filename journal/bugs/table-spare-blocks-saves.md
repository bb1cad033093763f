# The spare of a joiner's table took the space of its history and saves

- **Found by:** an independent tester (a model), after [tables got spares](destroyed-table-hides-joiners-edits.md).
- **Symptom:** On a disk with little more than twice the size of the tables, the history did not arrive and saves got status 507. A smaller disk worked.
- **Cause:** A spare was deleted only once the history was complete, and the history needed its space.
- **Fix:** `MonitoredDisk` deletes the table spares when a write finds the disk full, and repeats the write. It keeps them if damage has been reported.
- **Tests:** `TableSpareTest.historyUsesTheSpaceOfTheSpares`, `savesUseTheSpaceOfTheSparesUntilTheNextStart`, `fullDiskKeepsTheSpareOfADamagedTable`.
- **Cost:** After a full disk, no table spare is written until the next start.
