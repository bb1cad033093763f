# Repairing damaged files

## Problem

Storage named damage and stopped. The user had to join again in an empty directory, which drops
every unsent edit.

## One offline repair, reached by a restart

Healing each tier in place while serving would need a second path for every file kind, each with
its own races against checkpoints and transfers. Instead there is one repair on a locked directory,
and a running peer restarts itself to reach it. That costs a short outage even for a damaged archive
file. It was not measured against an online repair, which was not built.

The first plan was to fetch a checkpoint for any damaged table. But the archive is never purged, so
a peer without a history gap can rebuild its tables alone, offline, and check the result against the
tree hash in the checkpoint. Only a recent joiner has to join again.

## Reapplying edits after a hole in the log

Edits carry no dependency list; order in the log is all there is. After a damaged record, nothing
said what later edits had seen.

| Option | Outcome |
| --- | --- |
| Reapply whatever `integrate` accepts | Rejected on paper: it checks only the ids that an edit names, so it can show an edit before one that its author had seen. |
| Reapply after catching up with one neighbour | The same, whenever that neighbour lacks the damaged record. |
| Correct single bits from the CRC | Useless for a lost sector, and a wrong correction is wrong data. |
| Summaries in the sync markers | A marker shares its sector with the record that it describes. |
| Dependencies in the record of the local edit | Chosen. If the edit is intact, so is its list. About 12 bytes for each site heard from since the previous local edit. |

An edit of the same site after a lost, unsent one cannot be applied: its counters do not follow.
Filling the hole with an empty edit would split the peers if the real one turned up later.

## What went wrong

- The first archive repair renamed damaged files away. Once archive files could span several logs,
  a crash between two renames left a state that the next repair read differently. Copying aside and
  superseding them with one empty file is a single atomic step.
- The copy was not made durable before that step, so a power loss could lose the evidence. The test
  that crashes at every step found it.
- A table block was checked once for the life of the process, although the kernel may evict its
  pages and read them again. The checks now expire each second.
- Salvage could fail the replica before any listener was attached, which left a peer that neither
  worked nor exited. The simulator found it.
- After a second join, salvaged edits were reapplied by the next maintenance call, so the peer served
  the manual without its own saved edits for up to a second. The simulator checked them only at the end,
  and the storage test made that call itself. The first test on real processes found it; with a check at
  the join, 5 of 1,500 seeds fail on the old code.
- A second join copied the whole edit archive into one salvage file, on the heap. It is now written in
  files of 2 MB, each behind a barrier for the earlier ones, and edits that are already held are dropped
  as a file is read. This was found by reading, and has not been run on a long history.
