# A text conflict lost a mark across a join, and the mark of a delayed key

- **Found by:** a reviewer (a model), in [a comparison with 0.4.0](../release-replay-check.md); the delayed key by an expected failure of another fix.
- **Symptom:** Ann changed two paragraphs and then marked a word, while Ben joined them. A text conflict was listed, but neither the shown text nor a side had her mark. A delayed splice lost its subscript in any conflict with an earlier edit of the same peer.
- **Cause:** `HunkMarks` omits a mark from a version that lacks an earlier change by the mark's site. That assumed one head for each site. A site has one for each text that others have joined, and a delayed request has its own, so every version lacked some change. 0.4.0 kept the first mark by accident, if its keys matched removed characters of the other paragraph.
- **Fix:** A site's earlier changes count only if some head has seen all of them: those of the hunk, or else those of the mark's own text. So one version always keeps the mark.
- **Not done:** The former comparison restores the first mark, but compares the keys of different families, and reads every cell for each mark.
- **Test:** `MarkAgainstJoinTest`. Its random histories failed from seed 10 on, and 10,000 now pass. `ChangeDescriptionApiTest.delayedSubscriptSurvivesAnExponentOnEqualDigits`.
