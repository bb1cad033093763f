# A newest-first list of two authors refused its 1,167th entry

- **Found by:** an independent tester (a model).
- **Symptom:** Enter at the end of the heading got 400, "the position is inside 1501 nested insertions".
- **Cause:** Each change of author nested the boundary under the previous one.
- **Fix:** Before a deep block, a split takes a short key; see [order keys](../order-keys.md#bounded-depth-for-alternating-authors).
- **Tests:** `NestedRunTest.newestFirstListOfTwoAuthorsIsNotRefused`, and the scenario `merge/alternating_splits_are_refused`.
