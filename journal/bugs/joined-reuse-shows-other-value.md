# A reuse of a joined paragraph showed its neighbour's value

- **Found by** an independent tester of recent fixes (a model).
- **Showed:** a reused "80 Nm" was joined to "25 Nm" and erased. Each reuse then read "25 Nm".
- **Cause:** references had been made to follow a join, and content references with them.
- **Fix:** only cross-references do. A reuse of a joined paragraph reads "[missing]" again, until the join is undone.
- **Test:** `ReuseTest.reuseOfAJoinedParagraphShowsNoValueOfItsHost`.
