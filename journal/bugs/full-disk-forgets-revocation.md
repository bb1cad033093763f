# A revocation that arrived on a full disk was forgotten after a kill

- **Found by** an independent tester of the operator's tools (a model).
- **Showed:** the restarted laptop linked with the revoked device.
- **Cause:** the failed write was only logged and retried.
- **Fix:** the peer then creates `access.ID` empty, which needs no data block. The next start takes it as damaged, and admits nobody until a member has sent the revocation.
- **Test:** `AccessFilesTest.revocationOnAFullDiskRetiresTheSecret`.
- **Regression:** an independent tester (a model) found that a peer then waited for its own refused revocation, which nobody had. A peer now stores
  its own before applying it (`StorageFaultTest.revocationThatAFullDiskRefusesChangesNothing`).
- **Limit:** a file system that cannot even create an empty file.
