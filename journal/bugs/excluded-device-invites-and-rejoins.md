# An excluded device printed a dead invitation, and set its manual aside

- **Found by:** an independent tester (a model).
- **Symptom:** After `keel rejoin` the device could neither read nor edit until it got a new invitation.
- **Cause:** The commands refused only a revoked device.
- **Fix:** They also refuse one that needs a new invitation.
- **Test:** `RevocationTest.stoppedPeerReportsItsExclusionUntilItIsAdmittedAgain`.
