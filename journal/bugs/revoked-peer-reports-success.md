# Commands on a revoked peer reported success

- **Found by:** an independent tester of the operator's tools (a model), as a lead; then reproduced on real processes.
- **Symptom:** `keel revoke` said that its revocation "reaches each peer", although no member reads from that device. `keel invite` printed a retired
  secret, and the status of the stopped peer omitted `REFUSED`.
- **Cause:** A revoked device gets only a refusal, which only the running status used.
- **Fix:** The side file `exclusion` keeps the last refusal until an admission. `invite`, `revoke` and `rejoin` fail on a revoked device.
  A refusal is unsigned, so a running peer heeds it only while no peer admits it.
- **Test:** `RevocationTest.revokedPeerIssuesNothingAndReportsItsRefusalWhileStopped` and `stoppedPeerReportsItsExclusionUntilItIsAdmittedAgain`.
- **Failed attempt:** At first only the stopped peer read the file. An independent tester of the fixes (a model) found that an offline restart
  made the commands succeed again. `revokedPeerIssuesNothingAfterAnOfflineRestart` tests that.
