# A join put a step under a concurrent hull mark

- **Found by:** two independent testers (models).
- **Symptom:** One hull lacked a step that nobody had marked, with no conflict.
- **Cause:** No rule related a join to a change of either paragraph's attributes, except a new value on the second.
- **Fix:** It is a `concurrent_condition` conflict, during which the filter keeps the paragraph; see [conditions](../conditions.md).
- **Test:** `ConditionTest.joinDuringAChangeOfEitherParagraphIsListed`, and the workload `conditions`.
