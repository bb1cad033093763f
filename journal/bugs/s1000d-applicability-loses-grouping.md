# Nested S1000D applicability lost its grouping

- **Found by:** an independent tester (a model).
- **Symptom:** “(101 or 102) and modified” read the same as “101 or 102 or modified”.
- **Cause:** Nothing ended an `evaluate`, and a quotation put the closing words of any container before its children.
- **Fix:** A nested `evaluate` is in parentheses, and a quotation closes a container after its children. An expression of one level reads as before, so its approval stays.
- **Test:** `ReferenceTextTest.differentApplicabilitiesReadDifferently`.
