# A repeated warning lost its row

- **Found by:** an independent tester (a model), who read the fixes of this release.
- **Symptom:** The limit of pump P-1 headed the exported section of P-2, without "P-1".
- **Cause:** The warning was lifted out of its row or definition.
- **Fix:** It is printed with the first cell or the term, as it is with a condition.
- **Test:** `WordWarningsTest.repeatedWarningNamesItsRowOrTerm`.
