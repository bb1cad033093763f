# Five simulator seeds that fail

**Found by** a run of 100,000 seeds. All five are open, and no fix was attempted. `KnownStorageFaultsTest` has each as an expected failure.
The causes are readings of the traces and the code; no experiment has confirmed them.

| Seed | Showed as | Probable cause |
| --- | --- | --- |
| 20012333 | A received edit is missing after a power loss, a start on a full disk, and a diverged copy over the directory. Its author's disk had been replaced. | The start could not complete the mirror, so the copy overwrote the only record. |
| 20046007 | A joiner with an unreadable table joins again from a peer that is behind, and does not show a received edit whose predecessors it holds. | A salvaged log waits for the whole version of its checkpoint, of which the new source lacks three edits. |
| 20067085 | After two diverged copies are merged, the repair sorts an archive file of an undamaged disk. | `HistorySelection` compares counters for each site only. It took `3-0` of one copy and `3-1` of the other, which are not in causal order. |
| 20030503 | An undo is refused. | An old copy overwrote the edit before it was acknowledged. The edit returned from a clone of the disk, but its inverses were only in the overwritten record. |
| 20057072 | An undo is refused after two old copies were put over the directory, its files were replaced, and the power failed. | Not diagnosed. |
