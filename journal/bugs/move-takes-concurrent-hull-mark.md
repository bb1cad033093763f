# A moved section came under a concurrent hull mark

- **Found by:** an independent tester (a model).
- **Symptom:** A section for all hulls was missing from one hull's copy, with no conflict.
- **Cause:** No rule related a move or insert to a concurrent change of an ancestor's conditions.
- **Fix:** It is a `concurrent_condition` conflict; see [conditions](../conditions.md).
- **Test:** `ConditionTest`, and the workload `conditions`.
