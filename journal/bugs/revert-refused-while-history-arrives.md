# A revert was refused while history arrived

- **Found by:** `keel-check run`, once.
- **Symptom:** 503 `archive_unavailable`, a second after a peer had caught up.
- **Cause:** `SegmentSearch` gave up if archive files were merged across a gap during its search.
- **Fix:** It finds the gap's position from the block summaries of the merged file.
- **Test:** `ArchiveTest.searchContinuesInAFileThatWasMergedAcrossItsGap`.
