# An edit of 0.3.0 with a crafted author showed as verified

- **Found by:** an independent tester (a model).
- **Cause:** 0.3.0 saves any `author`, also one with the separators that 0.4.0 reserves. An edit has no format version, so its bytes equal those of a signed-in edit of 0.4.0.
- **Wrong guess:** That no rule could tell the two apart for a key of 0.4.0. The edit's bytes cannot, but its site can. An enrolment records the key in an edit of the same device id, which only 0.4.0 or later can make, and a directory is never downgraded.
- **Fix:** The author of an edit or a release is verified only if its site, or an earlier site of its device, has recorded the key (`RootStatements`). So the signed-in edits of 0.4.0 stay verified, with no change of format.
  A directory that gets another id from a backup's manifest records the key again before its next signed-in edit.
- **Rejected:** A flag in new keys and edits would leave every key of 0.4.0 forgeable. Labelling all edits of 0.4.0 as unverified would discard true information.
- **Tests:** `UnverifiedAuthorsApiTest.authorThatAnEarlierReleaseSavedUnfilteredIsUnverified` and `authorStaysVerifiedAfterTheManifestOfABackupChangesTheDeviceId`; `ControlUpgradeTest` has the unchanged labels of 0.4.0.
  The first used to forge the edit in the upgraded directory of the key itself, which 0.3.0 refuses to open. It now uses a second laptop, which also enrols that person afterwards.
- **Cost:** Edits that 0.4.0 made after such a change of manifest now show as unverified.
- **Limit:** Whoever has a plain copy of that person's directory from before its upgrade has its device id. Edits are unsigned, so the same holds for a modified peer.
