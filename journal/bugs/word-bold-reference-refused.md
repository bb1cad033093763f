# A Word file with a bold reference was refused

- **Found by:** an independent tester (a model).
- **Symptom:** "the range of a mark is empty"
- **Cause:** The word before the number was removed from its emphasis, which then made an empty mark.
- **Fix:** An element whose text is empty makes no mark.
- **Test:** `WordPropertiesTest.referenceNamesTheItemThatItNamesInWord`.
