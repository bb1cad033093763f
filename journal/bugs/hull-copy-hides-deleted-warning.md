# A warning left a hull’s copy without a notice

- **Found by:** an independent tester (a model).
- **Symptom:** A warning in another hull’s step was printed in one release and missing from the next, with no change bar.
- **Cause:** Notices belong to positions in the tree, and the positions within an omitted step are not printed.
- **Fix:** Wherever a page repeats warnings, it compares them with those that the baseline repeated there (`WarningChanges`).
- **Test:** `WarningAndHullPropertiesTest.everyPageWhoseWarningsChangeHasABar`.
