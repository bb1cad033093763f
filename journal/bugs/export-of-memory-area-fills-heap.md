# An export with the memory area did not end in a heap of 256 MB

- **Found by:** an independent tester (a model).
- **Symptom:** After 10,000,000 edits, `GET /export?scope=all` had not ended after 3 minutes, and the peer did little but collect garbage.
- **Cause:** The cache of decompressed blocks was bounded by count. A block took over the arrays of the one that it evicted, so in the end each had those of the largest section: 210 MB in all.
  The export also kept the id of each deleted node in a hash set, and the index of each of their siblings in a map.
- **Fix:** The cache is bounded by a fifth of the heap, and does not take over large arrays. The export keeps a path of ancestors, and four bytes for each deleted subtree.
- **Test:** `DecodedBlockCacheTest.largeRecordsDoNotMultiplyTheRetainedBytes`.
