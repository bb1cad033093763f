# Some invalid arguments exited with status 1

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `--limit 0`, `--after` without `--parent`, and an invalid time did not give the documented 2.
- **Cause:** They were reported as I/O errors.
- **Fix:** They are usage errors.
- **Test:** `ArgumentsTest.invalidValuesHaveTheUsageStatus`. `ReleaseCommandsTest` had asserted the wrong status.
