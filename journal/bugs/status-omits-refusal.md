# `keel status` did not say that the device is refused

- **Found by:** an independent tester of field use (a model).
- **Symptom:** A revoked or excluded peer showed only "connected peers: 0".
- **Cause:** The report ignored the field `exclusion`.
- **Fix:** It has a `REFUSED` row.
- **Test:** `RevocationTest.assertRefused`.
