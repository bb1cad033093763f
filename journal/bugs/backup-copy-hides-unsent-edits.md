# A backup that was copied over a directory hid its unsent edits

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Five edits existed only on the laptop, and `unsentEditCount` was 0.
- **Cause:** The copy replaced both the device id and `peers`, so the sites since the backup looked like those of another device.
- **Fix:** Each start leaves an empty file that is named after its device id. The sites of all those ids count (`LocalDevices`).
- **Test:** `UnsentCountTest.editsStayUnsentAfterABackupIsCopiedOverTheDirectory`.
- **Limit:** A directory that this release has never served has no such file.
