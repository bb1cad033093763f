# XML exports renumbered substeps, or gave them another group’s condition

- **Found by:** a seeded test, and its author (a model) on reading the code.
- **Symptom:** In the DITA export of one procedure, the second group of substeps started at a again. A step that was added after a group for one hull was exported with that group’s condition.
- **Cause:** Each group became an `ol`. Where groups were merged, the result kept the attributes of one.
- **Fix:** Groups that become lists are merged, and each first moves its conditions to its steps.
- **Test:** `WarningAndHullPropertiesTest.everyFormatAndScopeKeepsWarningsAndLabels`, `HullFilterTest.stepAfterAGroupForOtherHullsDoesNotGetItsCondition`.
