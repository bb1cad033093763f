# A revert across a split removed an unseen sentence

- **Found by:** an independent tester (a model).
- **Symptom:** The revert of a paragraph to its version before a split removed a sentence that a colleague had added to the second part after the `base` of the request.
- **Cause:** Only the history of the named node was compared with the base, but the plan also rewrites the parts.
- **Fix:** Each other node that the plan rewrites or joins must have no unseen change, or the request gets `stale_base`.
- **Test:** `ReviewApiTest.revertAcrossASplitIsRefusedForAnUnseenChangeOfThePart`.
