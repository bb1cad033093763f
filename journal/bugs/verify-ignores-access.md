# `keel verify` passed a destroyed `access` file

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Such a backup was "valid", and the restored peer could invite nobody.
- **Cause:** Nothing decoded the side files.
- **Fix:** `verify` fails on a damaged `access` copy or `devices` file, and `backup` and `restore` warn. A backup also has the
  second copy now.
- **Test:** `RevocationTest.anyIntactCopyKeepsTheRevocationInBackupsAndRestoresTheOthers`.
