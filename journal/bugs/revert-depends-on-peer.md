# A revert was skipped on a colleague's peer

- **Found by:** an independent tester (a model).
- **Symptom:** The colleague had concurrently inserted a word before the neighbour of a deleted one. The revert applied only on the author's peer.
- **Cause:** A replay follows the stored order. If that put an unseen change near the range, all words around it counted as unknown.
- **Fix:** Only the neighbouring word on that side is unknown. In a text with a join, a change of another joined text counts only if the range reaches the end of a part. Beside a join, such a change can still make one peer skip the revert, and say so.
- **Test:** `PartialUndoTest.revertBesideAConcurrentWordIsTheSameOnEachPeer` and `revertInAJoinedTextIsTheSameOnEachPeer`.
