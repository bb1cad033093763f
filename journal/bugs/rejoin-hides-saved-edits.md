# A second join from a peer that is behind hid saved edits

- **Found by:** a developer (a model), from the code.
- **Symptom:** A joiner without history ran `keel rejoin`, or had one flipped bit in a table. Its own edits then waited for an up-to-date peer.
- **Cause:** They follow edits that existed only in the tables which the repair set aside.
- **Fix:** A rejoin salvages intact tables as a whole state, which is merged only if the source lacks such edits. One flipped bit in any table is corrected from its checksum, so it causes no rejoin, and costs no undo.
- **Test:** `MissingHistoryTest.secondJoinFromAPeerThatIsBehindShowsOwnEdits`, `OnlyCopyTest.rejoinFromAPeerThatIsBehindShowsTheSavedEdits` and `RepairTest.joinerCorrectsFlippedBitsAloneAndKeepsItsUndo`. `joinerWithDamagedTableJoinsAgainAndKeepsItsEdits` now flips two bits, with the same assertions. The simulator no longer excuses one flipped bit, or any salvaged edit.
- **Cost and remainder:** A diverged peer that rejoins from one that is behind may keep its difference, and pass it on. If a block is destroyed, no local copy of those edits is left, and the later ones must wait (P3).
