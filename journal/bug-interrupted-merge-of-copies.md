# An interrupted merge of two copies applies edits without their predecessors

**Found by** the author of the merge of copies (a model), on paper; see [disturbed directories](disturbed-directories.md). It is only partly fixed.

**How it showed.** If only a later file of a diverged copy is in the directory at a start, its edits are shown without those of the missing file.

**Cause.** A local edit named only what its process had logged or replayed since the checkpoint. An archive file names nothing.

**Fix.** The first local edit of each run names the whole version, so a log with a local edit waits for its predecessors. That costs about 12 bytes a site, once a run.

**Still open** for archive files. Two designs were rejected on paper, and neither was built. The whole version in each file takes 1 MB at 100,000 sites.
Holding back every file that no present checkpoint covers strands saved edits when the copy of a checkpoint is damaged.
The next design to try stores the predecessors that a log's first local edit names in its archive file.

**Tests.** `DisturbedDirectoryTest.logOfAnInterruptedCopyWaitsForItsPredecessors`, and `archiveFileOfAnInterruptedCopyWaitsForItsPredecessors`, which is expected to fail.
