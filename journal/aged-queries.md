# Edits, changes and the memory area after a long history

## Problem

After 10,000,000 edits, one section's edits took 81 s, the changes after a replacement in 3,500 nodes 31 s, its revert 34 s, and a search of the memory area 36 s.
The target is 2 s each. The first guess was that all four decode whole ancestors to find a parent. The profiles agreed for only two.

| Request | Where the time went |
| --- | --- |
| A section's edits | 89% in loading the nodes of each scanned edit and their ancestors |
| Search with matches | 35% in loading ancestors, and as much in the filter |
| Search without a match | 62% in `TermFilter`: binary fields look like multibyte characters, so nearly each record was compared whole |
| Changes | 89% in reading the whole history of every ancestor of a changed node, twice |
| Revert | 74% in reading the history of the nodes |

## Changes

No stored index was added.

- **`ParentFinder`** keeps each ancestor's parent and boundaries, so a snapshot decodes it at most twice. A cache of whole nodes would not fit: the live records have 82 MB.
- **`SubtreeEdits`** lists the subtree after 4,000 edits, and then rejects an edit by the ids that it names. Only a move still loads its node, to see where it came from.
- **`TermFilter`** compares only the bytes around each anchor.
- **`PastTree`** first reads the unread edits alone. A node needs its earlier history only if one of those names an entry that the reader has seen.
- **A page of changes** reads the history of 25 sections at a time, and not of 2,000 nodes.

`ReviewPropertiesTest` compares the second and the fourth with the full computation.

## Measurements

Wall time on one manual, single runs at load averages of 50 to 120 on 32 cores. The replies of the first three rows had equal bytes before and after.

| Request | Before | After |
| --- | --- | --- |
| A section's edits | 36 s | 2.1 s |
| Search without a match | 5.3 s | 3.1 s |
| Search with matches | 19 s, beside other work of the peer | 6.3 s |
| Changes, with `PastTree` alone | 42 s | 14 s |

With all changes, on another manual with 200,000 sites and a heap of 256 MB: a section's edits 2.0 s, the searches 4.0 and 8.7 s, the changes 6.8 to 9.1 s, and the revert 4.4 s.
The revert took 3.3 s on the first manual before these changes, so the 34 s did not reproduce there. In that heap, saves waited up to 420 ms during a search or a listing of changes.

After a replacement, its revert, a deleted and restored chapter and two date views, `keel changes` examines many sections without a net change. In 256 MB, two
batches of up to 2,000 nodes ended the peer with a full heap, and a limit of 200 sections still gave no reply in 60 s. Batches of 25 sections take 24 s. About half of that heap
was arrays of numbers, probably the site tables of the open states.

## Limits that remain

- A search decompresses and scans the whole memory area on one thread. Only a stored index of words would make it independent of the age.
- Changes and reverts of thousands of nodes read most blocks of the edit archive, since their histories are spread over all of it.
- Half of the rest is decoding the records of sections, which keep entries of past moves and splits.
- The first page of `GET /conflicts/groups` ranks all conflicts by their edits. For 13,140 conflicts that reads most of the archive: 6.9 s of CPU time, and 4.1 s since each edit is compared only with the ids of its block.
- An XML or HTML export counts the deleted children of each retained node, for which it loads every deleted node of that node's family. That is half of its 24 s of CPU time.
- An export with `scope=all` has 320 MB, and takes 68 s of CPU time in a heap of 256 MB. Half of it loads deleted siblings for their order.

The last three are single runs after 10,000,000 edits, at load averages of 70 to 100.
