# An enrolment on a copied directory cancelled the key of the other copy

- **Found by:** an independent tester (a model).
- **Symptom:** Ben enrolled on two laptops that started from one directory. His first key was cancelled, with the approvals that it had signed offline. After a new `device.key`, a passphrase reset ended no sign-in.
- **Cause:** An enrolment chose the keys to cancel by their device id.
- **Fix:** It cancels the keys that have a key file or a sign-in in this directory.
- **Test:** `PeopleTest.enrolmentCancelsOnlyTheKeysOfItsDirectoryAndDevice`, since [a later fix](renewed-device-keeps-person-keys.md).
