# The simulator

## Problem

Storage and replication each had fault tests against a fake of the other. Nothing ran both, with the
real core, through faults that overlap.

## Choices

- **Many small runs.** A manual of about 25 nodes, 2 to 6 peers and checkpoint thresholds of a few
  edits make every tier change within seconds, and make concurrent edits collide.
- **A random subset of faults for each seed.** With all faults on, restarts keep curing the stuck
  states that the run should expose.
- **TCP is modelled, not packets.** Loss and reordering reach the product as delay, head-of-line
  blocking and backoff. A duplicated packet never passes TCP, so injecting one would test only the
  model. Duplicates that do reach the product are edits from several links and retried requests.
- **The checker reads as a client does**, after every task that changes a peer's version, and keeps
  its own ledger of what each author showed before each edit.
- **Planted bugs are bytecode patches** in a private class loader, so the product has no switch, and
  a patch that no longer applies fails the test. Without the cycle check the core loops for ever,
  which first hung the test run; seeds now have a timeout in real time.

## What it found

| Finding | Outcome |
| --- | --- |
| An address was not redialed for 15 s if its peer lost power during the handshake | fixed |
| After a failed commit, a join retried for ever with "already holds a manual" | fixed: the peer exits, and the next start opens the manual |
| A replica that failed during salvage never told its process | fixed |
| A source sent the header and footer of a memory-area segment unchecked, so its damage failed every joiner and was never repaired | fixed |
| Fuzzing: two siblings with one order key were accepted, in an order that depended on arrival, and broke the change listener | fixed: the id decides |
| The scrub skipped the header of a log, and an archive file that a failed job had left | fixed |
| Before its memory area arrives, a joiner refused some edits of visible nodes | fixed in the core |
| A joiner is stuck if its source's disk is destroyed between the two parts of the join | fixed by [witnesses](join-witnesses.md), unless their disks are destroyed too |
| A damaged sync marker, after a power loss took the next one, cuts a saved edit | fixed: the marker is rewritten; any other cut tail is kept and reported |

## Corrections to the test itself

- The first run of 1,000 peers failed the 10 s bound because all of them were still making their
  first join, on disks with up to 100 ms for each task. Nine in ten were then made to join before the faults.
- Undo history does not survive the installation of a checkpoint, so clients forget their edits then.
- A copy of a disk can hold an edit that its original never synced. Seeing that edit elsewhere does
  not oblige the original.
- A remote edit that follows a lost log record waits for it, even if it did not depend on it. If its
  author's disk is gone too, it stays in the salvage file.
- The two limits above are recognized by their exact preconditions. Any other stall or
  loss fails the seed.

## Independent review of those corrections

The reviewer wrote neither the simulator nor the corrections. The verdicts are model-labelled.

| Correction | Verdict | Action |
| --- | --- | --- |
| Joining before the faults | Weaker, and it hid a product bug (below). | The bug is fixed. Odd seeds run the original workload again, with the same bound. |
| Undo after a checkpoint | Weaker than the docs, which promised undo of the last 2,000 edits since the start. No data is lost. | The docs state the limit. The product is unchanged. |
| An unsynced edit in a copied disk | Right about the original, but then no directory answered for the edit. | Every directory now answers for all that it has recovered. |
| A remote edit after a lost record | Sound: its author still answers for it, and the bytes stay on disk. But no report was required. | A saved edit that is missing after a start needs a note. |
| The lost sync marker | Not exact: a power loss after any flip in a log excused every edit of that directory. | Removed. An intact edit that is cut is excused only if it is in the copy that a note names. |
| The stranded joiner | The precondition is narrow, but the disk was replaced unchecked, with its saved edits. | The peer must first report the blocked join, and show its saved edits. The excuse remains. |

`CrashTest` requires that one log remains. It now leaves `damaged-` copies out of that count.

### The slow first join

A trace of seed 7 showed that the disks were not the cause. The last nine peers had no link at all.
A peer without the manual knew nine addresses, all marked unreachable, and only one led to a source.
It probed a random one every 125 ms, and missed that one 45 times in a row. Such a peer now probes in
round-robin order.

| Seed, 1,000 peers, none joined before the faults | Convergence with random probes | With round-robin |
| --- | --- | --- |
| 0 | 10.35 s | 4.90 s |
| 1 | 6.35 s | 5.15 s |
| 7 | 10.20 s | 4.80 s |

## Narrowing the excuses

[Witnesses](join-witnesses.md) and the [log mirror](log-mirror.md) closed the single-fault form of both
limits, and each excuse now needs a second fault. The same author changed product and checks.

The checker read the tree hash after every task, which applied deferred edits at once, so none ever met a
checkpoint or a later batch. One peer in four is now read through snapshots. That found nothing, and nor
did the new checks of stored history and of the final status.

Seed 33779 then doubled an edit. A disk was copied while a save awaited its sync; a power loss removed
the save from the original, where the client's retry rightly made a new edit; and the copy was restored
with the first. Neither directory broke its promise, and only keys that travel with their edits could
prevent it. The check now allows a second edit for a key if the first was never promised, was lost at a
start, and was in such a copy.

Seed 64963 showed that convergence could pass at 0 ms, before a resumed peer had run its queued edits.
The first check now comes after 50 ms. Seed 82893 found that a failed replica stopped expiring its block
checks, and so could read a damaged block before it was closed.
