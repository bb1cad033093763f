# Concurrent nested scopes removed an approver, whose next role covered the whole manual

- **Found by:** an independent tester (a model).
- **Symptom:** Ben was limited to a chapter and, concurrently, to its section. He became a reader, and then an approver of everything.
- **Cause:** Scopes were intersected by id, an empty scope means the whole manual, and a grant without the role dropped the scope.
- **Fix:** `Person.resolveScope` intersects subtrees, and every grant keeps the scope. Disjoint scopes give no approver; the role, set again without a scope, covers those that were named.
- **Test:** `PeopleTest.concurrentNestedScopesGiveTheInnerOneAndARoleChangeKeepsIt`.
