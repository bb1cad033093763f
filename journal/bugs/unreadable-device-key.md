# An unreadable `device.key` isolated its peer

- **Found by** an independent tester of the operator's tools (a model).
- **Cause:** only a failed checksum counted as damage; a read error was retried without limit.
- **Fix:** a key that opens but cannot be read is set aside and replaced too.
- **Test:** `CredentialsTest.unreadableKeyIsReplaced`.
- **Cost:** a transient read error also gives the device a new id.
