# A changed warning of the enclosing chapter had no change bar

- **Found by:** an independent tester (a model).
- **Symptom:** A section’s export printed its chapter’s changed warning without a bar, and omitted a deleted one without a notice. The comparison of the section listed neither.
- **Cause:** The comparison walked only the exported subtree.
- **Fix:** The repeated warnings and the inherited conditions are compared with those of the baseline, also on each page of the site. The comparison of a subtree lists such a warning as `derived`.
- **Test:** `WarningAndHullPropertiesTest.everyPageWhoseWarningsChangeHasABar`, `HullFilterTest.comparisonOfASectionListsItsChangedAndDeletedGoverningWarnings`.
