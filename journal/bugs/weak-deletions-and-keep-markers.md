# Keep markers overrode too much, and too little

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** A step that was erased and deleted returned empty when a colleague inserted or deleted the step before it. The undo
  of an insert hid an older paragraph that a colleague had joined to it.
- **Cause:** Every keep marker overrode every weak deletion. So one meant for joins revived an empty step, and the undo of an
  insert could write none without overriding joins that never saw the insert.
- **Fix:** A keep marker can have a condition. It then overrides only a join whose author saw that id. A join's marker covers its
  target, and the deletion of an empty node names that node. Entries of format 2 have neither and keep their meaning. The Lean
  definition has the same rule (`Entry.overrides`); no proof or theorem changed.
- **Test:** `OverriddenEditTest.erasedAndDeletedStepStaysDeleted` and `undoneInsertOverridesOnlyAJoinToIt`.
- **Cost and limits:** Two more ids in each keep marker of an insert, move or deletion.
