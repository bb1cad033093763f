# An import with a mistyped position stored its pictures

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** The command failed, but its pictures were due to reach every peer.
- **Cause:** They were stored before the position was checked.
- **Fix:** The position is checked first, by `GET /import` if the peer runs.
- **Test:** `CommandTargetTest.importAtAnInvalidPositionStoresNoPicture`.
- **Cost and limits:** Pictures must be durable before the edit, so a later failure, such as a full disk, still leaves them.
