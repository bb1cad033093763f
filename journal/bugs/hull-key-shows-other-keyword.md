# A key printed another hull's keyword

- **Found by:** an independent tester (a model).
- **Symptom:** 50 Nm for H-101 stood in the copy of H-102, whose 80 Nm was missing.
- **Cause:** The first keyword was taken without the filter.
- **Fix:** The first keyword for the hull is taken.
- **Test:** `HullFilterTest.ditaHullHasItsOwnKeywordAndEachTopicThatItsEntriesName`.
