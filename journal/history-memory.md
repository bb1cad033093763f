# Resident memory of a manual with a long history

## Problem

After 10,000,000 edits a peer under the usual load had 227 MB resident, against 155 MB for a new manual.
Anonymous memory explained 25 MB of the difference, and the mapped live tables the other 47. A page fault
maps 64 KB, and the nodes that one chapter has gained over the years are scattered over the whole table, so
a few seconds of editing made all of it resident.

## Options

- **Releasing the pages every few seconds** was rejected by reasoning: 3,000 scattered lookups touch every
  64 KB of a 50 MB table again. `MADV_RANDOM` does not turn fault-around off.
- **Always reading with `pread`** would add a system call and a copy of 4 KB to every cache miss of a merge.
- **A quota (chosen).** The first 4,096 lookups of a table in each second use `pread` into a buffer of the
  thread. Further ones use the mapping, and so does the second after a busy one. After a quiet second the
  pages are released. Ordinary editing loses little, because a block was checked again in each second anyway.

The table stays in the page cache, which the kernel may reclaim and no longer charges to the process.

| Resident minus anonymous memory of the editing peer | New manual | 3,000,000 edits |
| --- | --- | --- |
| Mapping only | 58 MB | 69 MB |
| Quota | 30 MB | 30 MB |

Each row is one run of `long-history`. The remaining 30 MB are the JVM's own files.

## After a join

With the tables out of the way, the comparison with a new import showed a joiner at 204 MB against 125.
It was fetching the old edits, in parts of 1 MB. The 16,000 objects of a part outlived the 12 MB young
generation, on the joiner and on its source. Both promoted 25 MB a second, which the collector's schedule
took for a merge and left alone.

| Part | Anonymous memory of the joiner over 12 s | Old edits fetched in that time |
| --- | --- | --- |
| 1 MB | rises to 269 MB | 80 MB |
| **256 KB** | 93 to 131 MB | 40 MB |

The fetch takes twice as long, in the background. The merge of archive files also reserves its index at
once now, where it grew an array of megabytes step by step; that was not measured by itself.

## The heap's baseline

The editing peer and a peer that served joiners still had 1.5 times the memory of a new manual. Their live heap was not
the cause: it is 9 MB after 3,500,000 edits. A full collection during a join or a merge saw transient data, kept three times
that size committed, and raised the next limit. `CollectionSchedule` now takes the smallest live size of the last five
collections as the baseline, and a collection returns all free memory.

A peer joins a manual of 10,000,000 edits and fetches its old edits. `VmRSS` is read once a second from the fifth second on,
for 30 to 45 s. Each row is one run, and adds one change to the row above.

| Change | Source, MB | Joiner, MB |
| --- | --- | --- |
| Before | 138 to 166 | 116 to 224 |
| Limit from the baseline | 122 to 166 | 117 to 187 |
| Release whole 2 MB folios of a mapped table | 123 to 162 | 117 to 183 |
| JNI for Zstandard, smaller reply index, and unrelated commits | 112 to 162 | 112 to 182 |
| **Postpone only the first collection of bulk work** | 112 to 143 | 112 to 140; 159 before the first |

The folios made no difference beyond the spread here. They matter only where the page cache holds the file in large folios.

The fetch promotes 15 MB a second, which the schedule took for a merge, so each collection waited until 4.5 s had passed.
The last change has a price: a pause of 35 ms every 1.4 s instead of 50 ms every 4.5 s, for as long as the fetch lasts.
Smaller parts would promote less, but lengthen the fetch again.

## Reply tables

The one index on the heap that grew with the benchmark's history was that of the replies for idempotency keys. They are kept
for two days, and the benchmark makes 5,000,000 saves on a peer in half an hour: 648 MB. By its layout, the index took 48 bytes
for each 4 KB block, 7.6 MB in all. A third of that was the table's footer, kept after it had been decoded. Freeing it and
using 12 KB blocks leaves 1.7 MB. The gain in resident memory was not isolated.

## After heals

The same schedule returns the memory after a heal. `VmRSS` once a second, under 1,000 edits a second, one run each:

| Run | Peak, MB | Afterwards |
| --- | --- | --- |
| `laptop usual --peers 3 --heals 4` | 220 | 121 to 139 MB in the 20 s of `usual` |
| `heavy-shift --peers 4 --offline-peers 2 --hold-seconds 30` | 396 | Each peer is first under 150 MB about 5 to 8 s after the heal. From 16 s on: 121 to 151 MB |

In that last period two peers also had 165 to 179 MB for 2 s, of which about 25 to 30 MB more than usual were mapped tables. Starting
a new table's read quota at its installation was tried against that. A run of 130 s did not show the effect with or without it, so it was dropped.
The 151 MB were the top of a cycle between collections. A headroom of 20 MB instead of 22 lowered the maximum of that run of 130 s from 145 to 138 MB.

## 100,000,000 edits

Through HTTP one peer saved 8,000 to 9,000 edits a second on the busy machine, with a flat profile, so the run would have taken over three
hours. Its replies would also have filled about 200 tables, each of which every save reads. `HistoryGenerator` saves in process
without keys, at 33,000 a second on average. [The first release's measurements](first-release-measurements.md#100000000-edits) have the results. The run showed three more things:

- After about 81,000,000 edits the changed records had outgrown the checkpoint's size estimate, and no live table was merged again. There were
  almost 190 at the end. One checkpoint with the corrected policy merged them before the measurement.
- `keel backup` had 18 GB resident after six minutes, because only `serve` collected the old generation. With collections,
  `keel verify` of 10,000,000 edits peaks at 678 MB instead of 1,529, for 42 s of CPU time instead of 40. The backup was not repeated.
- Memory misses 1.25 times under bulk work. An idle peer has 107 MB against 95, and a live heap of 14.5 MB against 6.1. Of that difference,
  6.4 MB are `long` arrays, which fits the block index of the tables. The live records have grown from 37 MB at 10,000,000 edits to 94 MB, and
  those of 512 bytes or more from 451 to 16,500. A checkpoint of 100,000 edits wrote 18 MB. Larger changed records are the likely rest; no
  heap was profiled under that load.
