# What the divergence alarm compares

A code review (by a model) linked two builds whose text rules differed. They exported "18 to 15 bar" and "10 to 15 bar" at one version, with equal
tree hashes and no alarm. The tree hash covers stored entries, but text, value conflicts and grids are derived on reading.

| Option | Verdict |
| --- | --- |
| Add the shown text to the incremental tree hash | Not built. Every receiver would merge every contended paragraph at each edit, and read a whole table for each row. A heal would pay for text that nobody has open. |
| Hash only the nodes that the conflict index names | Not built. A table whose rows and columns were changed concurrently need not have such a node. |
| Hash the export and all grids on a worker, once editing pauses | Chosen. It covers whatever a later rule derives, and adds nothing to a merge or a save. |

The export's hash of 400,000 nodes took 4.8, 2.4 and 1.6 CPU seconds in three successive runs of a new process, at a load average of 80 on 32 cores.
The grids take a second walk, which was not timed. With a fixed pause of a few seconds, all peers would spend that right after each heal, and again after every
isolated edit. So the pause grows with the manual: 2 s for a small one, and 202 s for 400,000 nodes. Each version is hashed at most once.

**Limit.** A yard whose editing never pauses that long never compares this hash. So a second guard acts before a build ships:
`ReleasedDataUpgradeTest.mergeResultsAreThoseOfTheFormatVersion` records the hash for the fixtures' random histories, beside the format version. A changed rule fails it,
and once that version is released, the fix is a new version, whose peers stay apart.

A heartbeat grows by 1 byte while editing goes on, and by up to 10 in a pause.
