# Four simulator seeds that fail (open)

Found by a run from seed 50000000. None is diagnosed or has a test, and no fix was attempted. `bin/keel-simulate --trace --seed N` shows each.

| Seed | Shows as |
| --- | --- |
| 50051113 | P1: a peer has joined again without one of its saved edits. |
| 50055218 | P2: a peer shows another set of edits than expected. |
| 50064678 | An edit in the archive is out of order. |
| 50078298 | The run does not end. One stack sample was in `Merger.runRound`, which may schedule itself without a delay. |
