# Unreadable pages and sectors

## Problem

An unreadable mapped page raises SIGBUS. The JVM turns that into an `InternalError` in a plain read, but
dies in its CRC-32C routine, which was the first reader of every block. An `EIO` was reported as a
transient error, and never repaired.

## Options

| Option | Outcome |
| --- | --- |
| Copy from the mapping, then compute the checksum | Kept only for deleted tables. The error is delivered asynchronously, possibly outside the reader. |
| No mappings, and a block cache on the heap | Not built. A merge would promote tens of megabytes, and each snapshot would hold descriptors. |
| Read through a descriptor; a merge may search the mapping of a block that was read within the last second | Chosen. |

An unreadable sector of a small file or a log reads as `0xff`, so the checksums and the existing remedies
apply. Zeros would have looked like the end of a log.

## Cost

400,000 nodes; commits `4bf84a7` and `78c2b50` alternately, three runs each, at a load average of 20 to 39 on
32 cores. The second commit also has the check of the log's name.

| | Before | After |
| --- | --- | --- |
| Digest of the export | 1,796, 1,798, 1,813 ms | 1,809, 1,747, 1,756 ms |
| Search without a match | 37, 35, 39 ms | 48, 41, 42 ms |
| Save over HTTP, p50, on a busy disk | 3.27, 2.00, 2.42 ms | 3.63, 2.26, 2.66 ms |

A search pays one system call for each 4 KB block. The saves differ by ten times what the check costs
[in isolation](disturbed-directories.md); the order of the two commits was the same in each run, and the
cause was not found. Scans no longer release pages behind them, and that code is gone.
