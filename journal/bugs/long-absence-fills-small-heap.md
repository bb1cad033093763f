# A long catch-up ended a peer with a small heap

- **Found by:** a developer (a model), while measuring a month's absence.
- **Symptom:** With `-Xmx256m`, a laptop that lacked 8,000,000 edits exited with `OutOfMemoryError` within a minute, in two runs of two.
- **Cause:** Up to 20 MB of compositions shared a fork, whatever the heap. Their records stay on the heap until a checkpoint, and both steps of that queued behind every waiting merge.
- **Fix:** At most 1/64 of the heap's size in compositions is merged between two checkpoints. Beyond half of that, the next merge lets a checkpoint pass and waits for it.
  With the default heap on a laptop of 8 GB, that is after 48 MB, or four heavy shifts. The laptop above now heals, in 355 s on an overloaded machine.
- **Test:** `CompositionTest.longCatchUpKeepsBoundedRecordsOnTheHeap`.
