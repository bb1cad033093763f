# A replacement deleted or divided the marks inside a match

- **Found by:** an independent API tester (a model).
- **Symptom:** 10⁶ became 106. Replacing the first digit of a quantity printed two quantities.
- **Cause:** One splice replaced the whole match, and a one-character match got a second mark.
- **Fix:** If a mark starts or ends inside a match, `RangeReplacement` replaces only the tokens that differ. It inserts inside a
  longer mark instead of adding one.
- **Test:** `ReplacementTest.marksInsideAnOccurrenceStay`.
