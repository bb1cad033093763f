# Restart time of a manual with a long history

## Problem

After 10,000,000 edits a restart under the usual load took 1.4 to 1.9 times as long as on a new manual, although
a start reads neither archive.

## Method

A script starts `keel serve`, saves one edit with an idempotency key and kills the process, alternating between the
variants. The load average was 45 to 60, so the CPU time of the process is the steadier figure. Cells are the median (range).

| Data directory, 5 starts each | Wall, ms | CPU, ms |
| --- | --- | --- |
| New manual, empty log | 652 (589 to 764) | 970 (930 to 1,080) |
| 3,500,000 edits, empty log | 680 (663 to 899) | 1,080 (990 to 1,350) |
| The same with a log of 2.4 MB | 1,232 (1,089 to 1,466) | 1,770 (1,640 to 1,940) |

So the history itself costs little, and the replay much. Of the profiler's samples in opening the last directory, 43% were
in the replay proper, 33% in reading the memory area, 11% in starting the replica, and 8% in the tables' footers.

## Zstandard's first call

The wrong guess was that the 33% were decompression. Nearly all of it was the first call into zstd-jni, which a comment said
a restart never makes. It does as soon as one logged edit names an archived node. Release 1.6 then links all of its
foreign-function handles, which the ahead-of-time cache does not hold. In a program without that cache, the first frame took
495 to 604 ms through those handles and 9 to 15 ms through JNI.

| Variant, on the last directory above | CPU ms, first series of 7 | CPU ms, second series | Wall ms, second series |
| --- | --- | --- | --- |
| zstd-jni 1.6.0 | 2,090 (1,790 to 2,580) | 1,790 (1,610 to 2,570) | 1,033 (932 to 1,517) |
| 1.5.7, which has only JNI | 1,740 (1,520 to 2,290) | 1,660 (1,370 to 1,820) | 982 (772 to 1,090) |
| **The same, with the library extracted by the build** | | 1,560 (1,460 to 1,710) | 898 (846 to 1,014) |

The extraction also fixed a fault. zstd-jni otherwise copies its library to the temporary directory, so this peer did not start
when that directory could not be written, as on a full disk. The archive's smoke test now runs without one. The Windows launcher
still relies on the copy.

## What still differs

One series of five gave a factor of 1.27 for the restart straight after 50,000 edits. A later one of nine gave 1.01, with no
change aimed at it; in both manuals the worst run took 1.37 times the median.

One step does grow: opening the tables, whose footers have an entry for each block. It took 17 to 29 ms for a new import and 41 to 66 ms
after 10,000,000 edits (timers in `Recovery.read`, 16 starts). Two thirds of those blocks hold the replies of the last two days, which
in this benchmark are those of all 5,000,000 local saves. Fixed-width footers could save at most those 35 ms of 630, and were not built.

## Past sites

Each process start that edits adds a site. With 500,000 of them, 45% of a start went into filling a hash trie of objects.
The trie is now implicit in one open-addressing table, and a version is copied as one array. `PastSiteGenerator` made the manual;
three starts each, and memory 4 s later:

| Manual | Wall, ms | CPU, ms | Resident, MB |
| --- | --- | --- | --- |
| One site | 866 (700 to 949) | 940 (900 to 950) | 95 |
| 500,000 sites, trie of objects | 1,441 (1,357 to 1,641) | 1,670 (1,340 to 1,800) | 175 |
| **500,000 sites, one table** | 1,138 (912 to 1,244) | 1,220 (1,170 to 1,270) | 145 |

The last row is a later commit, so it has other changes too. Of the event loop's samples that remain in handling sites, 60% decode the
header and 40% fill the version table. Two thirds of both are the probes of the two hash tables, one cache miss for each site.
The live heap is 41 MB, about 70 bytes a site. Removing this cost needs a site table on disk, with stored digests; that was not built.
The join of that manual, and the 299 MB just after it, were not profiled.
