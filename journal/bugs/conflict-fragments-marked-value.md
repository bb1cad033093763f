# A conflict in a marked value fragmented its marks

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Two authors corrected one reused phrase or quantity. The merge and the chosen side read "16 Nm" for 160, or "2 0 ±3 N.m".
- **Cause:** After each key at a value's edge, the editor removed its marks and added them again. A merge took the two authors' marks
  for different elements, and kept parts of both. Restored marks of equal range also nested in reverse.
- **Fix:** A splice extends its marks (`insertedMarks`), and records their ranges. From those a merge finds each author's version of the
  element, and shows one mark. A choice extends that mark.
- **Test:** `MarkedValueTest`, over all pairs of corrections of five values.
- **Cost:** A resized mark keeps up to 32 records. A program that removes a mark and adds a longer one still creates a new element.
- **Prefixes:** "2 " before a marked 120 still replaced the marks, so a colleague's 35 got two. The editor now inserts the prefix again
  instead (`retyped-values.spec.ts`, "a key and its marks are one edit").
- **Three authors:** A reuse showed 42 for 842 if an undo had moved the mark's end, and a merge or another undo restored the digit there.
  Each edit now extends the mark over such a digit (`MarkResizer.markRestoredEnds`, `MarkedValuePropertiesTest`).
- **Failed attempt:** Leaving the end in place at an undo fixed that too, but then marked a colleague's text: 10⁰⁹ for 100⁹.
- **Open:** Of 20,000 random schedules of three authors in one quantity, 5 end with a mark that is cut (1), doubled (1) or nested in
  reverse (3); `MarkedValuePropertiesTest` lists them as expected to fail. Each has an undo or a choice. The first two arise in a merge that no edit has stored yet,
  where the extension does not run.
- **Later:** Skipped undos [changed these schedules](../replaced-tests.md#still-weaker). Those five pass, and seed 4900 doubles a mark.
