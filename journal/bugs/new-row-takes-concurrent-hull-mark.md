# A new row took a concurrent hull mark of its table, with no conflict

- **Found by:** a developer (a model), from the code.
- **Cause:** Only a node with a `SeenOrder` counted as positioned, and a row has none.
- **Fix:** A row counts if it has been moved, or its key is no initial one. Under a mark it gets the same records as a step.
- **Cost:** The conflict index searches each inserted or moved row. Without a mark nearby, no entry is added.
- **Test:** `ConditionTest.onlyARowThatIsAddedWithoutSeeingTheMarkOfItsTableIsListed`.
