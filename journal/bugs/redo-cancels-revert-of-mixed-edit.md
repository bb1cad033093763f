# A redo cancelled a concurrent revert of markup in an edit that also changed text

- **Found by:** reading [the earlier fix](redo-cancels-revert-of-markup.md) (a model); then reproduced for six kinds of edit.
- **Symptom:** Ann's edit replaced one word and marked another, or extended a mark. Ben reverted it while she undid and redid it. The text was reverted and the mark stayed, with no conflict.
- **Cause:** Only an edit that had nothing but marks got a [record](../reversals.md), because the marks of restored characters need none.
- **Fix:** A mark gets a record if the reversal changes its format on a character that it neither inserts nor removes, whatever else the edit does.
- **What failed:** Testing each mark alone missed the remainder of a partial removal, which then nested in the restored mark. Recording the narrower range of a resize listed needless conflicts, as a merge unites the ranges.
- **Test:** `RedoAgainstRevertTest`, the cases from `PARTIAL_MARK_REMOVAL` to `MARK_EXTENSION_OVER_OLD_TEXT`.
