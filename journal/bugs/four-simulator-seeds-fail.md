# Four of 100,000 simulator seeds fail

- **Found by:** `keel-simulate --seed 73000000 --seeds 100000`.
- **State:** Open, and not diagnosed. The checker may be wrong in the first three. No fix has been tried, and no case has been shown on real peers.

| Seed | Violation | What its trace has |
| --- | --- | --- |
| 73006032, 73044754 | P6: a node is deleted, although nobody deleted it after its move | The second has joins, restores and undos on three peers. |
| 73095795 | P4: the deletion of a node leaves its child live | The child had been moved into the new part of a split, which was then undone. Another peer had joined the split paragraph. |
| 73072796 | P3: the archive has an edit before two of its causes | A log and its mirror were both damaged, and the peer then installed a checkpoint. |

- **Test:** `SimulationTest` has each as an expected failure. A change of the protocol draws the seeds anew, so reduce them to scenarios first.
