# A bound content control was imported with its cached value

- **Found by:** an independent tester (a model).
- **Symptom:** Word showed 60 Nm from the custom XML, and Keel 45 Nm.
- **Cause:** The binding was dropped with the wrapper.
- **Fix:** The path is evaluated, and a changed value is reported. A binding to the core or application properties still gives the cached text.
- **Test:** `WordConstructsTest.boundControlShowsItsBoundValue`.
