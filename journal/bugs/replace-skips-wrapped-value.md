# Replace skipped values that read the same

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** "50 Nm" by "60 Nm" changed one of five paragraphs. The others had a no-break space, two spaces, an index term or a
  processing instruction.
- **Cause:** The stored characters were compared exactly.
- **Fix:** A single space between words matches any spaces, which the occurrence keeps. Objects that add no word to the line are
  left out of the comparison, and stay in the text (`RunningText`).
- **Regression:** A second tester (a model) found that a footnote moved to the end of an occurrence that changed after it. The
  number before an object is now aligned like a marked one (`footnoteStaysAfterItsReplacedValue`).
- **Test:** `ReplacementTest.singleSpaceMatchesAnySpaces`, `PrintedTextApiTest.replacementMatchesAcrossSpacesAndObjectsAndKeepsThem`.
- **Cost:** The first filter of a search or replacement passes every record with an inline object. The time was not measured.
