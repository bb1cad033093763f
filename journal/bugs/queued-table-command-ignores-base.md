# A queued table command acted on what its author never saw

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A merge that waited in the browser spread a value over a colleague's new row or column. A deletion erased a colleague's value with no conflict.
- **Cause:** Table commands named counts, and no version.
- **Fix:** A merge names its last slot, and is refused with a notice if the counts no longer reach that. A deletion has `base.version`, so the value is a conflict.
- **Test:** `web/tests/page/seen-state.spec.ts`, `PageApiTest.delayedColumnDeletionListsOnlyTheUnseenValue`.
- **Partly loaded tables:** See [the later fix](column-deletion-in-long-table-has-no-base.md).
