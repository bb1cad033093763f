# A backup silently omitted a damaged release

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** With a history gap, one flipped bit in `states/` made the only copy of a release unreadable. `verify` passed, `backup` left it out, and it was listed as available.
- **Cause:** Every reader treated those files as a cache. The cleanup even deleted the tables of a state whose own file it could not read.
- **Fix:** While the history has a gap, the peer checks them at its start, every 6 hours and when one fails to open. It corrects flipped bits, checks the release's hash, and writes a note.
  `verify` fails, and `backup` copies the damaged files and warns. The cleanup uses either half of a state's file, and stops at an I/O error.
- **Tests:** `ReviewHistoryGapTest.releaseWithAFlippedBitIsReportedCopiedAndCorrected` and `releaseWithADestroyedTableIsNotedAndUnavailable`.
- **Cost and limit:** Each start with a gap reads the stored releases in the background. Wider damage needs a backup or the history.
