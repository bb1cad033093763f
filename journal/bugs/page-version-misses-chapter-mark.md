# An insert under a colleague's hull mark was a needless conflict

- **Found by:** a developer (a model), from the code.
- **Symptom:** Ann marks a chapter. Much later Ben, who sees the mark, adds a step to one of its sections in the editor, and gets a `concurrent_condition`.
- **Cause:** The version of a page has only the sites that have written its nodes. Without Ann's site, Ben's request counted as concurrent with her mark.
- **Fix:** It also has the sites of the changes of conditions above those nodes.
- **Test:** `ConditionTest.versionOfAPageCoversTheMarksOfItsAncestors`.
