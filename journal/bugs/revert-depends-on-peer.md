# A revert was skipped on a colleague's peer

- **Found by:** an independent tester (a model).
- **Symptom:** The colleague had concurrently inserted a word before the neighbour of a deleted one. The revert applied only on the author's peer.
- **Cause:** A replay follows the stored order. If that put an unseen change near the range, all words around it counted as unknown.
- **Fix:** Only the neighbouring word on that side is unknown. In a text with a join, any unseen change still makes all unknown, so the revert can be skipped on one peer.
- **Test:** `PartialUndoTest.revertBesideAConcurrentWordIsTheSameOnEachPeer`.
