# A failed import kept its pictures

- **Found by** an independent tester of the operator's tools (a model).
- **Showed as** pictures that were due to reach every peer, although the command had failed.
- **Cause.** They were stored one by one, before the position, the author and the size were checked. A new manual adopted those of
  a failed `keel init`.
- **Fix.** The staged file is written and checked first, by `GET /import` if the peer runs. All pictures are then written to
  temporary files before any is renamed; a failure deletes those files, and so does the next start after a crash. `keel init`
  refuses a directory with the pictures of another import.
- **Test.** `CommandTargetTest.importAtAnInvalidPositionStoresNoPicture`, `LimitsTest.oversizedImportStoresNoPicture`,
  `ImportTest.newManualRefusesThePicturesOfAFailedImport`, `failureAtALaterPictureLeavesNoEarlierOne`,
  `BlobStoreTest.fullDiskLeavesNoBlobOfABatch`.
- **Second fix.** A crash, or a full disk at the edit, still left them. An import now writes pending files, which no peer is offered,
  and renames them after its edit. A refusal deletes them. A start publishes those that the manual names, and deletes the others
  unless their command still holds its lock. Until then, exports and backups read them. A published picture is never deleted.
- **Test.** `FailedSyncTest.importThatIsKilledBeforeItsEditLeavesNoPicture`, `PendingPictureTest`.
- **Failed attempt.** Storing the pictures after the edit lost them on a full disk.
- **Cost.** One more rename and directory sync for each picture. The files of a killed command take space until the peer's next start.
  A start looks only at visible content, so if an unconfirmed import was deleted before it, only a new import returns its pictures.
