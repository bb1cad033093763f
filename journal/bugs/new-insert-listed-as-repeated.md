# A different insert was listed as `repeated_request`

- **Found by:** an independent tester (a model).
- **Symptom:** After history was lost, two sections with one label and different paragraphs were a conflict.
- **Cause:** Only the type, label and text of the first created node were compared.
- **Fix:** The earlier node must also contain the attributes and descendants of the new one. It may have more, since later edits may have added them.
- **Test:** `StateWithoutHistoryTest.insertIsListedOnlyIfItsAttributesAndChildrenAreRepeated`.
- **Cost:** A retry whose key is lost is not listed if a descendant of its first insert has changed since.
