# Dates and releases after a long history

## Problem

A date was replayed from the nearest stored release, or else from the creation: 288 s after 10,000,000 edits, against a target of 10 s. Finding its version
read every edit too. Each release that a peer issued copied the whole memory area.

## Options

A replay does about 35,000 edits a second, so the target needs a stored state within about 200,000 edits of the date.

| Option | Outcome |
| --- | --- |
| Rebuild only the nodes that have changed since the date | Rejected on paper. Those include most sections, whose histories are most of the archive. |
| Replay compositions | Rejected on paper. It stays linear in the whole history. |
| A state for every 200,000 edits | 50 live tables of up to 85 MB. Too large for a laptop. |
| Hard links to the checkpoint's tables | Free to make, but not on every file system, and one damaged block would hit a release and the live state together. |
| At most four copies of checkpoints, at ages that double | Chosen. |

Every 10 minutes, a peer copies its checkpoint if the newest copy is 1,000,000 counters behind, which was 177,000 edits. It keeps the oldest copy in each of the ranges of
0 to 1, 1 to 3, 3 to 7 and 7 to 15 such intervals. Keeping the newest of a range instead would let no copy grow old.

Before it copies a table, a state looks for one with the same bytes among the stored states. So releases and periodic states share a memory segment until the
peer merges it. The comparison reads both files, so a damaged copy is never shared.

The search for a date's version starts at the largest stored state whose clock is not after the date. None of its edits can take part in the vote of the clocks.

## Measurements

10,000,000 edits and 200,000 sites, with a heap of 256 MB; single runs at load averages of 50 to 110 on 32 cores.

| Step | Result |
| --- | --- |
| Storing the first periodic state | 0.9 s, 324 MB |
| A date just after it | 1.3 to 1.8 s |
| A date about 170,000 edits after it | 15 s, most of it in the child process, which has a low priority |
| A second state, 180,000 edits later | 95 MB more |

With 200,000 sites, nearly half of the 1.8 s went into sorting the stored states, whose comparator built a map of all sites. It now counts.

## Limits that remain

- A date of N days ago replays up to about N days of edits, at 6 s for each day of 200,000.
- A date from before the periodic states, as on a peer that has just joined, still replays from the nearest release or the creation.
- The four states take up to about 800 MB after 10,000,000 edits, by estimate.

## Replaying through compositions gains nothing

A replay of 2,000,000 edits from the creation took 65 s of CPU time in batches of 32 KB, and 60 s when every 16 MB were composed and merged on a fork (one run each, at a load average of 100 on 32 cores).
Reading the edits is 1 s of that. Composing took a quarter of the process's time, and what it spared the merge went there. So an old date stays linear in the history.
