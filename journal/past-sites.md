# The cost of 200,000 past sites

## Problem

With 200,000 sites, a joiner fetched history at 0.2 MB/s, and a save waited up to 14 s. The first gap of a join names every site.

## Causes

| Cause | Fix |
| --- | --- |
| A hash table that grows while it is filled in the order of a larger one forms long clusters, and takes quadratic time. | Each copy of a version or of `SiteRanges` reserves its capacity. |
| Each part of 256 KB decoded and encoded the whole gap on the owner thread, and so did each listing of the gaps. | `EncodedRanges` selects and removes ranges in one pass over the bytes. A listing is a cached view. |
| Each part computed its predecessors from the checkpoint's version. | It extends those of the previous part. |
| The dependencies of a local edit are a table that holds every site until the first save. `clear` kept its capacity, so each later save scanned it twice. | `clear` shrinks it. |

The first three were made together, and not measured apart. The last was found by accident: the generator of histories saved 750 edits a second on such a manual, with
two thirds of its samples in the logging of an edit.

Linked hash tables would remove the clustering everywhere. They were rejected because the name of an archive file has a checksum of encoded ranges, which depends on
their order.

## Measurements

A joiner with a heap of 256 MB saves ten times a second until it has the history of 10,000,000 edits and 200,000 sites. Loopback; load average 65 on 32 cores.

| Manual | History | Slowest saves |
| --- | --- | --- |
| Migrated from format 3 | 92 s | 150, 146, 134, 98 ms, of 798 |
| Written as format 4 | 124 s | 138, 110, 90, 86 ms, of 986 |

Before, 19 of about 450 MB arrived in the first 90 s. The slowest save is the first, which logs the whole version.

On a new manual with 200,000 sites, the history took 6 s instead of 145 s, and the slowest save 267 ms instead of 14 s, at a load average of about 90.

## Limits that remain

The header, the first save of a start and each request for history still name every site, at 2 to 5 MB each.
