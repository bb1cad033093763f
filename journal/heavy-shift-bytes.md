# The bytes of a heavy shift in format 4

## Problem

45 laptops share 300 Mbit/s, so each megabyte of a laptop's backlog costs the heal 1.2 s. The targets of 7 and 10 s allow 5.8 and 8.3 MB.

## Method

The fixtures of `merge.sh shift`, as 16 compositions of the desks and 44 of the laptops. A scratch encoder added each field's cost in the range coder.
Pairs are keystrokes / usual. Format 3 took 8.1 / 14.1 MB.

| Field | MB |
| --- | --- |
| Seen orders, which the [order detector](order-detector.md) added | 1.31 / 1.34 |
| Tombstones and removals, without their characters | 0.73 / 2.32 |
| Keys of inserted text, and text heads | 0.27 / 1.68 |
| Delete and keep markers | 1.14 / 1.34 |
| Created nodes and next siblings | 0.78 / 0.81 |
| Targets and crossings | 0.79 / 0.82 |
| Labels, attributes and other steps | 0.47 / 0.50 |
| Selecting existing nodes | 0.48 / 0.60 |
| Text: ranks of words | 1.76 / 3.44 |
| Text: the dictionary and words that are spelled out | 1.37 / 2.11 |
| Text: separators | 0.39 / 0.57 |
| **Total, with headers** | **9.52 / 15.56** |

That is 11.4 / 18.7 s of the shared channel. **The targets are missed, and format 4 is larger than format 3.**

## Tried

| Change | Usual mix, MB | Outcome |
| --- | --- | --- |
| None | 15.56 | |
| A list of all earlier ids of the composition, named by age and distance | 15.39 | Rejected: 1%. Only the contexts of seen orders gained, from 16 to 13 bits an id. |
| That, and the desks' edits in 3 compositions | 14.03 | Rejected: a composition cannot be merged before it has arrived, so the merge would no longer overlap the download. |

The wrong guess was that most expensive ids are repetitions beyond the 12 recent ones. They are first mentions. An id of a deletion, label or crossing takes
17 to 19 bits, and naming one of 62,500 edits needs 16. A timestamp takes 12 bits more. So the steps are near the entropy of this representation, and only fewer entries can shrink them.

## Not built

- **Deriving seen orders** would save up to 1.3 MB, but changes a merge rule.
- **A vocabulary that both peers hold** would save at most 1.4 / 2.1 MB. Compositions are stored and forwarded as bytes, so every receiver would need the same one, of any age.
- **Tombstones that name the receiver's characters** would save up to 0.1 / 0.9 MB, by an earlier profile. A composition could then not be decoded without a document.

All three together leave 6.7 / 11.3 MB, which still misses both targets.
