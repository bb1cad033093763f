# A malformed edit in a join's history was reported as an I/O error

- **Found by:** `FileFuzzTest`, once a change of the encoding had moved its mutations into the steps of an edit.
- **Cause:** The latest edits of a join are first decoded when they are archived, outside the code that names malformed input as corrupt. The join failed, but blamed the joiner's disk.
- **Fix:** That write runs within `Failures.decode`.
- **Test:** `FileFuzzTest.mutatedChunkIsStoredOrNamedCorrupt`.
