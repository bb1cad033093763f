# `keel salvage --merge` removed content that nobody had deleted

- **Found by:** an independent tester (a model).
- **Symptom:** A warning left the manual with its former chapter, and no conflict listed it.
- **Cause:** A lost edit had moved it out of the chapter before the deletion. A deletion does not name that edit, so it merged without it.
- **Fix:** The wait for lost edits moves to the first deletion or composition of each salvage file.
- **Test:** `TableSpareTest.deletionKeepsWaitingForALostMoveOutOfItsSubtree`.
- **Cost:** A harmless deletion or composition, and the edits after it, also stay waiting.
