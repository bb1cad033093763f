# A page of the history of a contended paragraph took over a minute

- **Found by:** an independent tester (a model).
- **Symptom:** On a manual that 150 peers had written, it took 73 s.
- **Cause:** Each page merged the text, and listed its conflicts, after every edit since the creation of the node.
- **Fix:** Only the versions of the page are derived. Where their merges are costly, the page is shorter.
- **Test:** `RecoveryApiTest.shortPagesOfALongHistoryHaveAllVersions` checks the result. No test counts the work of a page.
