# A hull lost a topic that it shares with another

- **Found by:** an independent tester (a model).
- **Symptom:** Its entry read “See Section 1.1 [Not for hull H-102]”.
- **Cause:** A topic is stored under its first entry, which the filter omitted.
- **Fix:** The other entries then reuse it, as they do a resource-only topic, and a reference names the first of them.
- **Test:** `HullFilterTest.ditaHullHasItsOwnKeywordAndEachTopicThatItsEntriesName`.
