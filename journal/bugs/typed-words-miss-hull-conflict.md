# Typed words take a concurrent hull mark silently in five cases (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Ben adds "Lock it." for all hulls while Ann puts its paragraph under H-101. Other hulls lack the words, with no conflict.
- **Causes:** by reading `TypingConditions`:
  - Ann joins the paragraph to a marked one, which seems to write no change record that `addSides` searches.
  - Ben once typed there under the same mark. `isTypedUnder` accepts any earlier record with that hash.
  - Ben's words return by an undo, and restored runs are exempt.
  - Ben then marks the section. Any change on the path that covers the words excuses them, even if it has not seen Ann's mark.
  - Ann marks the section, and Ben also moves the paragraph within it. `listSeenNodes` omits a repositioned node.
- **Fix:** None. Accepting only the latest typing record was considered and not built: the parts of a split paragraph share their records, so alternate typing under two marks would add a record at each change of part.
- **Test:** `TypingConditionTest` has one expected failure for each case.
