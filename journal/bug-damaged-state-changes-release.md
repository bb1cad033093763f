# A flipped bit in an open state changed an exported release

- **Found by:** an independent API tester (a model).
- **Symptom:** The export had 70 Nm for 50 Nm, with status 200.
- **Cause:** The checksums of the tables in `states/` never expired.
- **Fix:** They expire each second, like those of the live tables.
- **Test:** `StateCacheTest.damageToAnOpenStateIsNoticedAfterMaintenance`.
- **Cost and remainder:** The documented window of one second remains.
