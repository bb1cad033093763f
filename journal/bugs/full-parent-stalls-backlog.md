# A parent with a full disk kept a backlog from healthy peers

- **Found by:** an independent storage tester (a model).
- **Symptom:** 13 MB of offline edits reached a healthy neighbour after 121 s.
- **Cause:** A peer that uploads to its parent refuses other neighbours. The parent granted no more credit, but the upload stayed open until its timeout.
- **Fix:** An upload of state or history that has had no credit for 3 s excludes nobody.
- **Test:** `ImpairedNeighborTest.backlogBypassesAParentWithAFullDisk`.
- **Cost:** If a parent merely pauses that long, the backlog may be sent several times.
