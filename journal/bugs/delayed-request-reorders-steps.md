# A delayed request reordered steps with no conflict

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** A warning that was sent with `base.version` followed its step, or stayed in another section, after an unseen join, indent,
  split or move. A delayed deletion took a joined paragraph along, or left the text of one that was split at its start.
- **Cause:** Only the destination was restated. Keys, keep markers, next siblings and crossings came from the present tree, and splits and joins ignored the version.
- **Fix:** They come from `SeenTree`, the present tree without the unseen changes. A move that has no crossing names its node in the former parent,
  so that this tree can find it. A split or join applies to the present tree, but marks no unseen crossing or child as known.
  The editor now sends the version with those too (`seen-state.spec.ts`).
- **Test:** `BaseStateTest`. All 8,836 pairs of 94 commands on one tree were also compared with concurrent edits. Inserts, moves and deletes
  list a conflict exactly if those do, and without one they differ only in the order of two arrivals at one index.
- **Failed attempt:** The first version looped forever if a node was moved into a child that had left it unseen (`moveIntoAChildThatHasLeftTerminates`).
- **Cost and limit:** One more entry for each such move. A parent keeps 16, so an insert before a step that left it more than 16 moves ago is not listed.
- **Open:** After a restart the peer does not know where a keyless edit starts, so `+ID` covers only its last id, and a delayed deletion lists a needless
  conflict (`deletionCoversOwnEditWithoutUndoHistory`). Covering more ids could hide another author's move. No fix was built.
