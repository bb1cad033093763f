# Reading the archives

## Idempotency replies

Reply tables were searched through their mappings. Lookups are uniformly random, so every page became
resident: a peer that had made 5,000,000 keyed edits had 585 MB resident, with 267 MB of reply tables.
They are now read with one `pread` for each table, and a table stops growing at 64 MB so that no merge
delays a checkpoint for long. At saturation the lookups take 13% of the event loop's samples. A Bloom
filter would avoid them, at 10 bits of heap for each key; it was not built.

## The edit archive

Each checkpoint adds a file, which is one every few seconds under load. Small neighbours are now
concatenated, block by block and without recompression, up to about 8 MB. The merged file's name holds
the range of its inputs, so one rename commits it, and a start opens none of the files to learn which
are garbage.

A node's history needs an index. A Bloom filter for each block would be simplest to merge, but a query
would read all filters, about 11 MB for 10,000,000 edits by estimate. Each file instead has sorted
pairs of a 28-bit hash and a block, and a query reads one index block of each file. The import's
archive grew from 8.6 to 10.9 MB with the index and the smaller blocks below.

The import was one edit of about 25 MB, which a joiner fetching the history held several times. It is
cut into edits of 128 KB with the same steps and ids, before any peer has seen it.

## The memory area

Three things were linear in its size, or worse:

- **Listing** loaded every root. A delete marker now has a timestamp, which the table index repeats, so
  a page selects its roots from the index and loads only those. The page lost its total count, which
  would need every root's parent.
- **The children of one deleted node** needed a scan of the whole index, on the event loop. The index is
  now sorted by family in runs of 32,768 entries, which bounds the writer's heap.
- **An export with `scope=all`** of 1,200,000 deleted nodes had not finished after 200 s of CPU. Each
  deleted member of a split family loaded every unlisted node of that family, and each load
  decompressed a 32 KB block in every segment. The family is now read once, blocks are 16 KB, and a
  miss decompresses only the keys. That was not enough: the export still wrote only 800,000 of 1,633,000
  lines in 200 s, and the remaining cost has not been profiled.

A search scans all records, and finds the root of each match. For the query `e`, which nearly every node
matches, that took 44 s. A search now first walks the latest subtrees, ten for each
result, and scans only if they do not fill the page: 2.2 s in a new JVM, then 0.4 s.

## Exporting the memory area

An export with `scope=all` wrote half of 1,257,000 deleted nodes in 200 s. It visits them in tree order,
so nearly every lookup decompressed a block in each segment. A snapshot with over 2,000 deleted roots then
read the segments once and kept the records until it is dropped. With 119,650 deleted nodes, `keel
export --scope all` went from 13.2 s and 133 MB to 3.3 s and 211 MB, with the same bytes (one run each;
the second build also has the JVM options of `batch-speed.md`). At 1,462,000 deleted nodes,
five peers that exported at once held 430 to 715 MB each.

The export now streams. A profile showed that the walk itself is nearly sequential, since roots come in
order of id and a subtree has consecutive ids. The random reads came from two other places. Each deleted
member of a split family loaded all unlisted nodes of that family, and each root decoded its parent, with the
whole child list, twice. One pass in stored order now groups the unlisted nodes by parent, at 16 bytes each,
and decodes each family once.

| `keel export --scope all`, 1,847,000 nodes, first compiler tier, busy cores | CPU time | Peak resident |
| --- | --- | --- |
| No records on the heap, 2,048 cached parents | 62 s | 1,267 MB, without a heap limit |
| **Grouped by parent in one pass** | 33 s | 314 MB with `-Xmx150m`, mapped files included |

The bytes equal those of the earlier export. Decompression is still a quarter of the time: a section that
was deleted late has children from all over the history.

## Lookups in the memory area

Edits to deleted nodes were 28% of a heavy shift's merge. A miss decompressed the keys of a block in every
segment, and released the block's pages with a system call. The keys are now stored uncompressed, pages are
released after 128 reads or one second, and blocks are 8 KB. The segments grew by 6%. These three landed
together, and their effect on that merge was not measured.

## A node's history and a rare search

The manual had 10,000,000 edits, 104 MB of memory area and a 492 MB edit archive. One process opened it read-only with the peer's
JVM options, and built a page of 100 three times. Old and new builds alternated three times, at a load average of 15 to 30 on 32
cores. Each cell is the median (worst) of those nine, cold ones included. Both builds listed the same items.

| Page | Before | After |
| --- | --- | --- |
| History of a node with 106 versions | 0.26 s (0.51) | 0.05 s (0.25) |
| History of a node with 3,330 versions | 2.9 s (4.0) | 0.72 s (0.87) |
| Search with 5 results | 2.8 s (3.4) | 0.94 s (1.2) |
| Search for a word that too few recent subtrees have | 2.8 s (3.1) | 1.1 s (1.2) |
| Search for a Cyrillic word, with no result | 5.9 s (6.4) | 2.2 s (2.3) |
| Search for a frequent word | 0.38 s (0.47) | 0.54 s (0.63) |
| Search for `e` | 0.17 s (0.20) | 0.22 s (0.29) |

**History.** The index named a 128 KB block, and every edit in it was decoded. It now names a 2 KB slice, for 1.2% more archive.
Of what remains, 75% is decompressing one block for each version, 10% reading it and 8% the replay. Smaller blocks would cut that,
but each has a list of its sites and compresses worse; they were not tried.

**Search.** The steps were measured one after the other, on the query with 5 results, in single runs of three pages:

| Step | Time |
| --- | --- |
| Scan each block's columns, without merging the tables or assembling records | 2.2 s, of which 40% was the walk of 1,010 subtrees |
| Walk 40 subtrees, and go on only while one in ten matches | 1.6 s. The repeated listing is what frequent texts lose. |
| Skip the check for joins in the archive, which has none; Horspool instead of the live search's 8-byte filter, which stops at most binary bytes | 0.9 s |

Over five rare queries, 43% of the samples are now decompressing blocks and reading their headers, 5% copying and checking them,
about 30% the filters, and 15% the listing and the walk. A filter of 4-grams in each block could skip most blocks. By estimate it needs 512 bytes
a block, which is over a tenth of the memory area, and every merge of segments would compute it. It was not built.
