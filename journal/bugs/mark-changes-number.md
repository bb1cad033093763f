# A concurrent exponent gave a number that nobody wrote

- **Found by** a developer, and an independent tester of merges (models).
- **Showed as** 20⁶ after one author raised the 6 of 106 and another changed it to 206. An undo, or a mark against an old revision, did the same.
- **Cause.** A change of marks alone belonged to no version. Mark ids do not tell either: an undo inserts marks again, and heads of format 2 do not cover them.
- **Fix.** An edit records each change of a mark on a part of a number (`MarkChange`), so each head has its own state of that mark. The merge shows the state of
  the version whose characters it shows, and lists other changes as hidden sides. The characters merge as before, so the proofs are unaffected.
  An undo is skipped if the digits or the exponent have changed since. `StaleMarks` lists a late mark as a side.
- **Failed attempt.** Reverting each change by itself cancelled two equal exponents, and split one author's two exponents into two sides.
- **Third sides.** The checker found two more causes. Where two undos showed a base that no head had, it got the mark of a third head (`exponents` 8400686); it now gets
  that of a head which has not changed it. The mark of a stored side returned in a version that had removed it (8419158, 9020281); the recorded changes now decide.
- **Test.** `TextMarkTest`, `KnownTextFaultsTest` and the `exponents` workload.
- **Cost.** Such a mark conflicts with a concurrent change of the adjacent word. An inverse of a splice has one to five more bytes.
- **Equal marks.** Two authors added one exponent, and each undid that while still seeing the other's. A concurrent digit then lost it (`exponents` 13016867).
  Recording at such an undo that the mark is present passed that seed, but sides then lost marks in the `marks` workload, so it was dropped.
  Instead, a splice of a number with several equal marks records that the mark is present (`KnownTextFaultsTest.undosOfTwoEqualExponentsInventNoNumber`).
- **Queued typing.** A splice that waited in the browser gave 20⁶ too, because a revision names only characters. A splice can now name the `marks` that its author saw,
  and the editor's do. `UnseenMarks` gives the number those marks, and lists the others as a side. `seen-state.spec.ts` shows it.
- **Clients that omit `marks`.** One that saw the exponent sent the same request as one that did not, and both got 20⁶. A revision now has a suffix that hashes the mark changes of its text,
  if there are any. Offsets ignore the suffix. A splice without `marks` that changes a sentence with a number gets `stale_revision` if the suffix is outdated, which clients must already handle.
  - Listing a conflict instead needs the marks that the client saw. It would also be wrong for a client that follows the events, as `setMarks` brings no revision. That client now reads the node once more.
  - Remembering in the revision cache under which marks a name was issued was rejected: a reread gives the same name, and a restart loses the cache.
