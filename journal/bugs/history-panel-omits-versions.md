# History omitted versions, and revived a chapter unasked

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** A value that was replaced by a longer text was not listed, a removed superscript could not be restored, a topic's
  rename was missing, and "Move it back here" restored a deleted chapter.
- **Cause:** It detected deletions by length, ignored marks and the node that holds the label, and did not check the destination.
- **Fix:** It compares texts, offers each version before a change of marks, lists both nodes, and asks.
- **Test:** `web/tests/shell/panels.spec.ts` and `web/tests/page/imported-markup.spec.ts`.
