# Narrowing a scope voided an approval that the publisher's computer held

- **Found by:** an independent tester (a model).
- **Symptom:** Ben's scope was widened concurrently with a rename. He approved in the added part, and a later narrowing made that section a draft, with no notice.
- **Cause:** A new grant retains the decisions that it would not authorize. That test also counted the rename's grant, which repeats the old scope and which the decision's validity ignores.
- **Fix:** Both use `People.listNamedChanges`, the grants that [set the scope](grant-wrote-unchanged-fields.md).
- **Test:** `PeopleTest.narrowerScopeRetainsADecisionThatAlsoNamesAConcurrentRename`.
