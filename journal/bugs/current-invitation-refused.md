# A join with a current invitation failed

- **Found by:** an independent tester of the guards (a model).
- **Symptom:** It exited with "different secrets" if only a member that lacked the revocation answered.
- **Cause:** That member cannot tell the new secret from a wrong one, and `RefusalMonitor` gave the other addresses only 2 s.
- **Fix:** This refusal ends a join only once every address has refused.
- **Test:** `RevocationTest.joinWaitsWhileOnlyAMemberWithoutTheRevocationAnswers`.
