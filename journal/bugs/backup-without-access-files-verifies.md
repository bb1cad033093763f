# A backup without its `access` files verifies, and restores without its revocations

- **Found by:** reading the code (a model).
- **Symptom:** After all `access` files of a backup were deleted, it verified, and the restored peer admitted a revoked device.
- **Cause:** Only those files and their names said that the manual had a revocation.
- **Fix:** A backup has an empty `backup-revocation-ID` for each. If no copy covers one, `keel verify` fails, `keel restore` warns, and the peer admits nobody until a member has sent the revocation, as with damaged copies.
- **Left:** A backup of an earlier release has no such files.
- **Test:** `RevocationTest.backupWithoutItsAccessFilesFailsVerificationAndAdmitsNoRevokedDevice`.
