# A crash after an import forgot the writer of the file

- **Found by:** an independent tester (a model).
- **Symptom:** An office that was killed within 1 s of the import refused to answer a readmitted hull.
- **Cause:** The roster was saved after a delay, for which the import did not wait.
- **Fix:** The import stores the roster before it merges.
- **Test:** The scenario `admin/crash_forgets_readmitted_hull`.
