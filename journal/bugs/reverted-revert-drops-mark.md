# Reverting the revert of a delayed text edit drops a mark

- **Found by:** a developer (a model), with a [copy of the intention checker](revert-changes-exponent.md) that plans every undo from the history.
- **Symptom:** A splice against an old revision of a disputed word is reverted, and a colleague's further change arrives. Reverting the revert removes the colleague's superscript.
- **Cause:** The first revert skipped the splice, but restored a mark of the hidden side, which covered no character. The second matched that mark by value, and removed the one that the merge had shown since.
- **Fix:** `InverseRecorder` records no inverse for a new mark that covers no character.
- **Test:** `PartialRevertTest.revertOfARevertedStaleSpliceKeepsTheMarks`.
