# Reverting a choice adds a space

- **Found by:** a developer (a model), with a [copy of the intention checker](revert-changes-exponent.md) that plans every undo from the history.
- **Symptom:** A join makes "125" of "12" and "5", and conflicts with an edit of the second paragraph. Choosing that edit and reverting the choice gives "12 5".
- **Cause:** The revert resumes the join, and the merge put a space between the texts of a resumed join.
- **Fix:** A [resumed join](../resumed-joins.md) is a concurrent change.
- **Test:** `ResumedJoinTest.revertOfAChoiceAddsNoSpace`.
