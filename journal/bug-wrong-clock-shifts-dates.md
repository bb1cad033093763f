# One wrong clock shifted the state at a date

- **Found by:** an independent API tester (a model).
- **Symptom:** Typing on a slow clock pulled later edits into a date. After one edit from a fast clock, offline edits were missing
  from it.
- **Cause:** Each edit had a vote. After a fast clock, timestamps only count edits, so no single cut separates concurrent ones.
- **Fix:** In `ClockVote` each device has one vote. Below the cut, an edit whose timestamp is over a minute ahead of its clock is
  dated by that clock, and `CausalCut` drops what names an omitted edit.
- **Test:** `StateCacheTest.typingOnOneSlowClockDoesNotOutvoteTwoDevices` and
  `offlineEditsAfterAFastClockAreDatedByTheirOwnClocks`.
- **Cost and remainder:** Of two devices that disagree, the edits cannot tell which is wrong; the one with more edits wins.
  No rule can: "B is a day slow" and "A is a day fast" give the same edits and the same offset on a link, but different right answers.
  `StateCacheTest.typingOnOneSlowClockDoesNotOutvoteOneDevice` is expected to fail.
