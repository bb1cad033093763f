# A hull's XML had other numbers than its PDF

- **Found by:** an independent tester (a model).
- **Symptom:** Chapter 2 became 1, and Table 2-2 became 1-1.
- **Cause:** Only steps left a placeholder.
- **Fix:** DocBook gets `label` and `override`. DITA and S1000D, which cannot state a number, get an empty section, table or figure.
- **Test:** `WarningAndHullPropertiesTest`, `HullFilterTest.omissionLeavesNoBareNumberAndRenumbersNoContinuedList`.
- **Cost:** Titled procedures, for which DocBook has no `label`, are still counted anew.
