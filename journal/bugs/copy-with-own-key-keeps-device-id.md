# A copy with a key of its own acknowledged an edit and dropped it

- **Found by:** an independent tester (a model).
- **Symptom:** It answered a request with the reply that its original had given to the same idempotency key. Holders also credited it with its original's release.
- **Cause:** The copy kept the device id in its manifest, so the original's later edits counted as its own.
- **Fix:** A directory that has lost its `device.key` gets a new device id at its next start. The stored keys stay valid only if it is where it last ran. Holders credits an issuer only if one device has its id.
- **Test:** `DeviceIdChangeTest.renewedDeviceAnswersNoLaterKeyOfItsOriginal`, `RepeatedRequestTest.copyWithAKeyOfItsOwnSavesARequestWhoseKeyItsOriginalHasUsed`.
- **Rejected:** Only replacing the id. The checksums of the logs depend on it, so the start would have run a repair. The manifest now keeps that id as a second field.
- **Cost:** Such a start needs room for the manifest. A copy that got its key under 0.4.0 keeps the shared id until its key is deleted again.
