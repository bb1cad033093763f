# A backup without a picture or without edits passed verification

**Found by** an independent field tester and an operator tester (models).

**How it showed.** A picture that only a release needed was missing without a warning. A backup with a truncated log restored as "verified" with 24 of 70 edits.

**Cause.** Only visible nodes were searched for pictures. A backup had no mirror, so a short log looked like a torn write.

**Fix.** Verification also collects the pictures that the history names. A backup gets a mirror of each log.

**Tests.** `OnlyCopyTest.verificationNamesThePictureOfADeletedNode` and `truncatedLogOfABackupFailsVerificationAndIsRestoredByAStart`.
