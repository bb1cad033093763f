# Nested insertions exhausted the heap

- **Found by:** an independent tester of the guards (a model).
- **Symptom:** 10,500 insertions of `()`, each inside the last, ended the peer that received them.
- **Cause:** Each adds a key segment, and each run holds its whole key, so memory is quadratic.
- **Fix:** A local insertion is refused at a depth above 1,500. A merge is never refused.
- **Test:** `InvalidOperationTest.thousandsOfNestedInsertionsAreRefused`.
- **Cost and limits:** A new limit. A paragraph that was rewritten 350 times has a depth of 243.
