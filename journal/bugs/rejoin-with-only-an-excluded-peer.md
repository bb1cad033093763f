# `keel rejoin` set aside the only usable copy

- **Found by:** an independent tester of stored data (a model).
- **Symptom:** Every other device was excluded. After `keel rejoin` the peer did not start, and `keel invite` said "holds no manual".
- **Cause:** The guard listed the statuses that are no source, and the later status `EXCLUDED` was not among them.
- **Fix:** The guard requires a member. `keel invite` and `keel devices` name a pending rejoin.
- **Test:** `RevocationTest.excludedDeviceIsReportedByARetryAndIsNoSourceForARejoin`.
