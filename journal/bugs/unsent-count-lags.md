# The unsent count fell slowly after hundreds of large edits

- **Found by:** an independent tester of network faults (a model).
- **Symptom:** 387 of 700 edits still counted 10 s after a neighbour had stored them.
- **Cause:** A heartbeat lists 32 sites, and the list changed once a second.
- **Fix:** After a confirmation the next 32 are listed at once, and the neighbour replies at once.
- **Test:** `ConfirmationTest.hundredsOfSitesAreConfirmedTogether`.
