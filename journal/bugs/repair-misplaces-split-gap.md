# A repair put a split gap behind the files that follow it

- **Found by:** a developer (a model) from the code, and an independent tester of the core (a model), on real peers.
- **Symptom:** A rejoin misordered the history, and any other repair set the whole archive aside.
- **Cause:** `ArchiveRepair` ignored the part number of a gap.
- **Fix:** It uses the gap's position.
- **Test:** `HistoryOrderTest`, which fails at seed 3 without the fix.
