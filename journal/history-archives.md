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
