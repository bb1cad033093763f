# One damaged `access` file readmitted a revoked laptop

- **Found by:** an independent tester of the guards (a model).
- **Symptom:** With `access` zeroed and its copy intact, the peer admitted nobody. Restarted with its original `--join`, it took
  that retired secret as current, and the revoked laptop read and wrote.
- **Cause:** `AccessFiles.readState` had one `try` around all copies, and its fallback trusted any invitation.
- **Fix:** Each copy is read on its own. A copy is named after the id of its revocation, so a damaged copy still says what was
  lost. The peer then admits nobody until a member sends a signed revocation that covers that id. An invitation no longer admits
  anyone after damage. Accepting any signed revocation was rejected: the thief of a second laptop could replay the first
  revocation.
- **Test:** `RevocationTest.anyIntactCopyKeepsTheRevocationInBackupsAndRestoresTheOthers` and
  `peerWithoutAnIntactCopyAcceptsOnlyTheRevocationThatItLost`.
- **Cost and limits:** If `access` is damaged and its copy is deleted too, only the invitation names the required revocation, so
  it must be a current one.
