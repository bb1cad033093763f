# The list of edits failed at a section split of 0.1.0

- **Found by** an independent tester of histories (a model).
- **Showed:** `GET /edits` answered 500, "reference to unknown node".
- **Cause:** a half of format 1 is no part, so the replay left out its family.
- **Fix:** `ReplaySources` always adds the family of a node's children.
- **Test:** `FormatOneEditsTest.historyNamesASectionSplit`.
- **Cost:** none known.
