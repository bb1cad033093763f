# A fast clock made all edits count as live typing

- **Found by** an independent tester of faults (a model).
- **Showed as** "Torque to 150 120 Nm." with no conflict, after one edit from a laptop whose date was a day ahead.
- **Cause.** Hybrid timestamps then advance by a microsecond an edit, and the merge compared those.
- **Fix.** A text head has the wall clock's time while the hybrid one is more than 10 s ahead of it.
- **Test.** `ColleagueTextTest.fastClockDoesNotMakeOfflineEditsLive`.
- **Cost.** A laptop with a slow clock never counts as typing live, so it gets more conflicts.
