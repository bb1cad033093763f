# A conflict in a marked value fragmented its marks

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Two authors corrected one reused phrase or quantity. The merge and the chosen side read "16 Nm" for 160, or "2 0 ±3 N.m".
- **Cause:** After each key at a value's edge, the editor removed its marks and added them again. A merge took the two authors' marks
  for different elements, and kept parts of both. Restored marks of equal range also nested in reverse.
- **Fix:** A splice extends its marks (`insertedMarks`), and records their ranges. From those a merge finds each author's version of the
  element, and shows one mark. A choice extends that mark.
- **Test:** `MarkedValueTest`, over all pairs of corrections of five values.
- **Cost:** A resized mark keeps up to 32 records. A program that removes a mark and adds a longer one still creates a new element.
- **Open:** Of 20,000 random schedules of three authors in one quantity, 8 ended with a mark that was cut, doubled or nested in reverse
  (`MarkedValuePropertiesTest`, expected to fail). Each has an undo or a choice, and most a splice against an older revision. Finding the
  author's mark through tombstones and records reduced them from 38. It cannot help a deletion, which names no mark to extend.
