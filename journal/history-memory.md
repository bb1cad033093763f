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

## What remains

At the end of the long run the editing peer had 165 MB of anonymous memory, against 101 MB at its start. At
6,000,000 edits it had 66 MB of mapped files, so its lookups had exceeded the quota. Neither has been profiled.
With equal work on a new import of the same content, the editing peer differs by 10%.

With 500,000 past sites, 45% of the event loop's start goes into filling the version's hash trie one site at a
time, and 17% into decoding the header. Both were left as they are.
