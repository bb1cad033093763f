# A step at its earlier index kept its later key

- **Found by:** an independent tester (a model), after [the reuse of former keys](returned-steps-lose-their-order.md).
- **Symptom:** Of two moved steps, the first has its earlier predecessor again, so its return is 409 `unchanged`. The second then returns to the wrong side of it, with no conflict.
- **Cause:** `Reversion` compared the positions among the present siblings, and not the keys.
- **Fix:** A revert of the location moves a live node whenever its key differs. That edit may change nothing visible; a repetition is `unchanged`.
- **Not changed:** An earlier key that is anchored to a split is still compared by position, as a move to it may renew it and list a `changed_order` conflict.
- **Test:** `ReturnedRunPropertiesTest.stepsMovedWithinOneListReturnInAnyOrder`.
