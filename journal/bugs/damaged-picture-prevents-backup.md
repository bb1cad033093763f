# One damaged picture prevented every backup

- **Found by:** an independent tester of the operator's tools (a model), as a lead; then reproduced on real processes.
- **Symptom:** `keel backup` copied nothing until the peer had read or scrubbed that picture, so unsent edits on a failing disk had no backup.
- **Cause:** Any damaged file ended the copy.
- **Fix:** The backup is completed without the picture, which the command names. The status stays 1, so that a rotation keeps the older backup
  that has it. `keel rejoin` still leaves pictures alone: they cannot diverge, and a read or scrub repairs them.
- **Test:** `PictureCommandsTest.commandsNameAnUnsupportedDamagedOrMissingPicture`.
