# A directory with a new device key used and cancelled the keys of its former device

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** An enrolment on a copy with its own `device.key` cancelled the key on the original laptop, and so voided the approvals signed there. Without an enrolment, the copy's edits were "verified on" the original, or on a revoked laptop.
- **Cause:** A person's key names a device, but counted as local wherever its file was. The cancellation was a regression of [an earlier fix](enrolment-on-copy-cancelled-other-key.md).
- **Fix:** A key belongs to the device that it names. A new device key deletes the directory's person keys and sign-ins. A sign-in uses, and an enrolment cancels, only keys of the present device; an enrolment deletes that person's other keys and sign-ins there.
- **Tests:** `RenewedDeviceSignInTest`, and `PeopleTest.enrolmentCancelsOnlyTheKeysOfItsDirectoryAndDevice`, which replaces a test that required the cancellation.
- **Cost:** After a new `device.key`, each person enters their code again. A sign-in from before a renewal under 0.4.0 lasts until its sign-out or that enrolment.
