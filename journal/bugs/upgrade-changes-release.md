# A release of format 2 lost a conflict between two formats

- **Found by** an independent tester of recent fixes (a model).
- **Showed:** the stored release was exported with other bytes, and a joiner got `release_mismatch`.
- **Cause:** the new rule for format-1 conflicts shared a method with the former one, and dropped a side of it. The fixture has no format-1 edit, and a stored state was not checked again.
- **Fix:** the former rule is a method of its own. A stored release of earlier rules is checked against its hash once when it is opened.
- **Test:** `FormatOneEditsTest.releaseOfFormatTwoKeepsItsConflictWithFormatOne`.
- **Cost:** one more pass over such a release when it is opened; not timed.
