# A Word reference named another step

- **Found by:** an independent tester (a model).
- **Symptom:** "step 1(2)" became "step 11.2", "step 2.b" in a table became "step b", and the citation "[2]" became "Step 2".
- **Cause:** Every reference to a number was replaced by Keel's wording, which was never compared with Word's, and every plain list became a procedure.
- **Fix:** A reference follows its target only if Keel's number ends in all of Word's levels and no typed number precedes it; otherwise it is a link with the stored text, and is reported. A list that a reference calls something else than steps stays a list.
- **Test:** `WordPropertiesTest.referenceNamesTheItemThatItNamesInWord`, `WordConstructsTest.citationNamesNoStep`.
