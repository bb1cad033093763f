# The only copy of a release was evicted, and not backed up

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A release that was issued during a history gap was gone after 16 more, and missing from a verified backup.
- **Cause:** `states/` was treated as a cache, though no replay crosses a gap.
- **Fix:** While the history has a gap, every stored release is kept, the issuer stores it before it saves the release, and backup
  and restore copy and verify the stored releases.
- **Test:** `ReviewHistoryGapTest.releaseSurvivesLaterReleasesAndABackup`.
- **Cost and remainder:** With a gap, each release takes up to the size of the manual, on the peer and in each backup.
