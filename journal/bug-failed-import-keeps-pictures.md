# A refused import stored its pictures

- **Found by** an independent tester of the operator's tools (a model).
- **Showed as** pictures that were due to reach every peer, although the command had failed.
- **Cause.** They were stored before the position, the author and the size were checked. A new manual adopted those of a failed
  `keel init`.
- **Fix.** The staged file is written and checked first, by `GET /import` if the peer runs. `keel init` refuses a directory with
  the pictures of another import.
- **Test.** `CommandTargetTest.importAtAnInvalidPositionStoresNoPicture`, `LimitsTest.oversizedImportStoresNoPicture`,
  `ImportTest.newManualRefusesThePicturesOfAFailedImport`.
- **Cost and limits.** Pictures must be durable before the edit, so a crash or a full disk after the check still leaves them.
  Deleting them then could lose one: the edit may exist, or a client may have stored the same file.
