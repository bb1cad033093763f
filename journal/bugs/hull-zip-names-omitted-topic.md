# A hull's DITA archive could not be imported

- **Found by:** an independent tester (a model).
- **Symptom:** A relationship table named an omitted file.
- **Cause:** Only the `href` of a deleted topic was removed.
- **Fix:** Any unprinted entry, also a key definition, loses that of an omitted topic.
- **Test:** `HullFilterTest.ditaHullHasItsOwnKeywordAndEachTopicThatItsEntriesName`.
