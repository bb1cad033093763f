# A killed peer's `join.html` blocked `keel restore`

- **Found by:** an independent field tester (a model). The first fix covered only an orderly stop.
- **Symptom:** `keel restore` refused the directory of a peer that was killed while it waited for an invitation.
- **Cause:** The file counted as content of the target.
- **Fix:** It is ignored, as `lock` is.
- **Test:** `ServeCommandTest.backupIsRestoredIntoTheDirectoryOfAKilledWaitingPeer`.
