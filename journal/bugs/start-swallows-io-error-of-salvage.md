# A start served without its saved edits after an I/O error

- **Found by:** an independent tester (a model). The simulator's seed 430043586 had shown it.
- **Symptom:** After an older copy was put over the directory, writes of the log failed. The peer showed the old manual, and said that all edits were kept.
- **Cause:** `SalvageQueue` remembered only a full disk.
- **Fix:** A start fails after any storage failure while it reapplies salvaged edits. The files stay for the next one.
- **Test:** `ConfirmedEditsTest.startShowsTheSalvagedEditsOrFails` fails each step of that start.
