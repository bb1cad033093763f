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
- **Confirmed by a second reader (a model):** An edit stores its author's clock and a hybrid timestamp that derives from the authors' clocks, so there is no third source of time.
  But Keel can know that it does not know, and it was silent.
- **Report:** `ClockVote` calls a date ambiguous if two cuts have equally many devices, and an edit between them is over a minute behind its timestamp. The viewer, a comparison and the caption of an export say so;
  JSON Lines has no caption. Without the minute, ordinary skew between two typists would mark dates. Tests: `dateIsAmbiguousIfNoMajorityDecidesBetweenClocks`, `AmbiguousDateTest` and `time-zone.spec.ts`.
- **Not detectable:** A wrong clock whose edits follow no edit with a later time, and precede none with an earlier one, leaves no contradiction.
