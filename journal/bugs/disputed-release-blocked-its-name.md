# A demoted publisher's release blocked its name

- **Found by:** an independent tester (a model).
- **Symptom:** No signed release could have that name, and `keel holders` failed for a shared one.
- **Cause:** Both ignored signatures.
- **Fix:** The name of a release with only invalid signatures is free, and the command uses `isAmbiguous`.
- **Test:** `SignedReleasesApiTest.nameOfADisputedReleaseCanBeIssuedAgain`.
