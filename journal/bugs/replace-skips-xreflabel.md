# A replacement left the old words in cross-references

- **Found by:** a tester (a model), as a lead.
- **Symptom:** A reference to an element with an `xreflabel` still printed the replaced part number.
- **Cause:** `navtitle` was the only attribute that `PrintedReplacement` changed.
- **Fix:** It also changes the `xreflabel` of nodes and marks.
- **Test:** `PrintedReplacementTest.replacesReferenceLabels`.
- **Failed attempt:** Rewriting only the changed mark erased the conditions of nested phrases, as an independent tester of the fixes (a model) found.
  Overlapping marks of its type are now rewritten too (`replacedReferenceLabelKeepsNestedConditions`).
