# Words took a concurrent hull mark silently in seven cases

- **Found by:** an independent tester (a model), and the intention checker for the last case.
- **Symptom:** Ben adds "Lock it." for all hulls while Ann puts its paragraph under H-101. Other hulls lacked the words, with no conflict, if:
  - the marked section had over 32 nodes;
  - Ann joined the paragraph to a marked one;
  - Ben had once typed there under the same mark;
  - Ben's words returned by an undo;
  - Ben then marked the section;
  - Ben also moved the paragraph within the marked section.

  And if Ben restored a mark for new content while Ann removed it, that content lost the mark.
- **Cause:** Nodes, joins and words each had a rule of their own, with its own exemptions. None asked what the latest author who saw the content had seen.
- **Fix:** [One rule](../conditions.md#one-rule). It also lists a restored step, a filled cell, and words whose paragraph is moved from under their mark.
- **Tests:** `TypingConditionTest`, `SideRangeSeedsTest`, and the workload `typed_conditions`.
