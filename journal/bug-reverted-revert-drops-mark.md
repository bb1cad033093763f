# Reverting the revert of a delayed text edit drops a mark

- **Found by:** a developer (a model), with a [copy of the intention checker](bug-revert-changes-exponent.md) that plans every undo from the history.
- **Symptom:** A splice against an old revision of a disputed word is reverted, and a colleague's further change arrives. Reverting the revert removes the colleague's superscript.
- **Cause:** Not investigated.
- **Open.** No fix was attempted.
- **Test:** `KnownRevertFaultsTest.revertOfARevertedStaleSpliceKeepsTheMarks`, expected to fail.
