# An interrupted merge of two copies applied edits without their predecessors

- **Found by:** the author of the merge of copies (a model), on paper; see [disturbed directories](../disturbed-directories.md).
- **Symptom:** If only a later file of a diverged copy was in the directory at a start, its edits were shown without those of the missing file.
- **Cause:** Only the first local edit of a run named its predecessors.
- **Fix:** An archive file has a block with the version before it, and its edits wait for that in a salvage file of their own. A log has the digest of the version before it, and is not replayed on another. A checkpoint whose tables are missing yields to one that has them.
- **Rejected:** Setting aside each file that no present checkpoint accounts for needs no new data, but loses saved edits if a directory is moved in two halves.
- **Test:** `InterruptedCopyTest` copies random subsets, and passes 4,000 seeds. It found the foreign log (seed 81), and a foreign `checkpoint` that made the start fail (seed 1,093).
- **Cost:** About 11 bytes a site in each archive file, and 8 bytes a log.
- **Still open:** Files of formats 1 and 2 list no predecessors. Deriving them from the ids in the edits would gain nothing: `MixedCopiesTest.archiveFileOfAnEarlierFormatWaitsForAnEditThatItNames`
  shows that the decoder already holds such an edit back. A predecessor that no edit names leaves no trace in the file, so the file is the same with and without it.
  Holding every such file back would hide saved edits for good. `archiveFileOfAnEarlierFormatWaitsForAnEditOfAnotherNode` is expected to fail.
- **Confirmed by a second reader (a model):** An edit has no dependency list, and a timestamp does not name the edit that it follows. A missing file number would hint at a missing file, but in a diverged directory the peer's own files have those numbers.
  The start does know that a file lists no predecessors, and did not say so. It now writes a note for each such archive file that adds edits (`archiveFileWithoutPredecessorsIsReported`).
