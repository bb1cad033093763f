# Five of 100,000 simulator seeds fail (open)

**Found by** a developer (a model) with `bin/keel-simulate --seed 20000000 --seeds 100000`. None was reproduced on real processes.

| Seed | Faults | Symptom |
| --- | --- | --- |
| 20012333 | A full disk, merged copies, and an old copy over the directory | A saved edit is missing after the restart. |
| 20046007 | An unreadable memory table while the archive is incomplete | After its second join, the peer lacks a saved edit. |
| 20030503, 20057072 | An old copy over the directory | The edit is kept, but its undo is refused. |
| 20067085 | Merged copies | An archive file is not in causal order; the repair sorts it without loss. |

**Cause.** Not diagnosed, and no fix was attempted.

**Tests.** `KnownSimulationFaultsTest`, expected to fail.
