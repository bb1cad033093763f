# A signed release of 0.4.0 named its issuer as unverified

- **Found by:** an independent tester (a model).
- **Symptom:** If a backup's manifest had replaced that of the issuer's directory, the caption gained "(unverified)" at the upgrade, although the signature was valid.
- **Cause:** The author of a release was verified only by its site, as that of an edit is.
- **Fix:** Where the site proves nothing, a valid signature names the author. The stored name is not used then, since the signature does not cover it.
- **Test:** `PeopleTest.signatureNamesTheAuthorOfAReleaseWhoseSiteHasNotRecordedTheKey`.
