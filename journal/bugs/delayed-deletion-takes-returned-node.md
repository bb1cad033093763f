# A delayed deletion took a section that an undo had returned

- **Found by:** an independent tester (a model).
- **Symptom:** A chapter was deleted with a `base.version` at which one of its sections was elsewhere or deleted. An undo had returned the section, which left the manual with no conflict.
- **Cause:** An undo removes entries, so the section had only entries that the base covers.
- **Fix:** An undo leaves a [withdrawal](../withdrawals.md). The marker names a returned node only if its author saw it in the subtree.
- **Test:** `DelayedRequestPropertiesTest.delayedRequestHasTheWordsAndOrderOfAnOfflineEdit`, and `deletionKeepsANodeThatManyUndosHaveReturned`.
