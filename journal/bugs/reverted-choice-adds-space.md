# Reverting a choice adds a space

- **Found by:** a developer (a model), with a [copy of the intention checker](revert-changes-exponent.md) that plans every undo from the history.
- **Symptom:** A join makes "125" of "12" and "5", and conflicts with an edit of the second paragraph. Choosing that edit and reverting the choice gives "12 5".
- **Cause:** Not investigated.
- **Open.** No fix was attempted.
- **Test:** `KnownRevertFaultsTest.revertOfAChoiceAddsNoSpace`, expected to fail.
