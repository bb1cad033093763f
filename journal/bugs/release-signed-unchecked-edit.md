# `keel release` signed an edit that arrived after `keel check`

- **Found by:** an independent tester (a model).
- **Symptom:** The release had an unapproved value although the check was clean.
- **Cause:** The command named no version.
- **Fix:** `keel check` records its version in the directory. `keel release` names it, and fails if the manual has changed. Releasing the checked state silently was rejected, since it would omit the publisher's own correction.
- **Test:** `PeopleCommandsTest`.
