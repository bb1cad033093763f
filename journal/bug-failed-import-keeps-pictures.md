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
- **Second fix.** Without a running peer, the import stores its pictures under the directory's lock, and deletes the new ones if the edit is refused
  (`FailedSyncTest.importWhoseEditFailsLeavesNoPicture`, `importWhoseEditHasNoRoomLeavesNoPicture`).
- **Why it stays open.** That deletion does not run after a crash (`importThatIsKilledBeforeItsEditLeavesNoPicture`, expected to fail). Beside a running peer it could
  lose a picture, since a client may have stored the same file.
- **Failed attempt.** `ImportCommand` stored the pictures after the edit. With the fault of that test, no picture remained. But with
  `ENOSPC` at the pictures instead, the edit was saved without them, and the HTML export then failed. That loses content where the bug
  only wastes space, so it was undone. Pending files that a start publishes if a saved edit names them were not built.
