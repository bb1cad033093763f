# A revert to a hidden side across a split doubled a paragraph

- **Found by:** an independent tester (a model).
- **Symptom:** The first paragraph got the whole sentence, and the second half stayed behind it.
- **Cause:** The version had the side's text for both paragraphs, but the sources of only the first.
- **Fix:** It has the sources and the remaining text of all paragraphs that the side spans, so the revert joins them.
- **Test:** `ReversionTest.hiddenSideAcrossASplitIsRestoredOnce`.
