# Format version 2

## Problem

The first release called any other version corrupt, and its edits and merge rules had no version. Laptops
are upgraded over weeks, so each holds other edits when it migrates.

## Options

| Option | Outcome |
| --- | --- |
| Replay the archive under the new rules | Not built. A joiner may have no history. |
| Write a new directory and switch to it | Not built. It needs twice the space and a record of progress. |
| Keep the encodings additive, and convert each file by itself | Chosen. |

An old edit keeps its bytes, so peers cannot disagree about its conversion. A large file needs 12 new
bytes in its first sector. Every start looks at every header, which also covers an old copy that is
put over a migrated directory. The old format's reader is a view of the directory: the migration copies
from it, and commands that only read use it directly.

The tree hash is the one derived value that changes, because it now covers types, labels, attributes and
marks. The migration recomputes it from the records, and `verify` and the scrub use the same function.
At first a mismatch counted as a damaged table. One bug in the incremental hash would then have made
every peer with a history gap set its manual aside within 30 minutes. Such a peer now only corrects the hash.

## Results

With 400,000 nodes, the first start took 0.98, 0.81 and 0.85 s and the second 0.66, 0.48 and 0.52 s, at a
load average of about 30 on 32 cores.

The fixtures were committed before any format changed. They showed that the release itself counted a
deletion within a deletion differently after a restart, and they caught the first version of the new tree
rules changing the memory-area list and the undo of old splits.

`keel-check run --seed 2 --upgrade-from` upgraded 6 peers with 40,000 nodes at 400 edits a second, and then ran
two rounds of faults: 15,214 acknowledged edits, none lost, identical 1.3 s after the last start. An earlier
run had failed with thousands of missing tokens. The checker's tokens were numbers, and were erased where
others typed, so the new text rule hid some of them. With tokens of letters that are erased only in
one peer's nodes, every token is shown. The checker therefore no longer covers overlapping text changes.
