# A joiner that loses its source

Witnesses were removed when a joiner became able to [merge without the memory area](composition.md#a-joiner-without-the-memory-area).
This is the design of the first release.

## Problem

A joiner became editable after the live part of a checkpoint. If its source was the only holder of
some of those edits, and was lost before the memory area arrived, no other peer's checkpoint could
complete the join, and the joiner's acknowledged edits never merged. The simulator reached this in 72
of 100,000 seeds and excused it. A source that is merely switched off has the same effect until it
returns.

## What cannot be done

The joiner's edits causally follow the whole checkpoint. If part of it is gone from every disk, P1 asks
that they reach other peers and P3 that they never do. So there is no repair after the fact. A joiner
that holds less than the whole state relies on other disks, and the only choice is on how many.

## Options

Only the last was built; the others were rejected on paper.

| Option | Objection |
| --- | --- |
| Merge states without the missing memory area | The result claims edits whose effect on deleted nodes it lacks. If the source returns, one version has two states, or the source loses content. |
| Make the joiner's edits again on another state | Shown edits vanish, and are doubled if the source returns. |
| Send the unconfirmed edits with the live part | A confirmation in a heartbeat is not durable. A remote edit can follow an unconfirmed one, so the whole log suffix must go, and the source may not store it. After a shift offline it is megabytes. |
| Send the deleted records that those edits changed | It needs a version for each segment, and a partial state merge. |
| Always wait for the memory area | It closes the case, but after 10,000,000 edits the first edit would wait for 98 MB. |
| Edit early only if other peers have synced the checkpoint's edits, else wait for the memory area | Chosen. The joiner receives no more than before, and storage only skips a commit. |

The source asks at most two neighbours while the live part is being sent, and holds back only its last
chunk. A request lists the counters that the neighbour is not known to have: the active sites, or, above
2,048 sites, nearly the whole version at about 10 bytes a site. A small memory area is sent without
asking, since it costs less than a second commit.

## Result and cost

Stranded joiners: 1 in 100,000 seeds, against 72. The simulator's excuse now needs two destroyed directories that both had the
edit, and every early join is checked for a second holder.

A join from a peer without neighbours waits for the memory area. So do most simulated joins, whose
memory area is one chunk: seeds with an edit before the memory area fell from 29% to 6%. Making three in
four peers join late raised that to only 7%, and lowered most other branches, so it was reverted.
