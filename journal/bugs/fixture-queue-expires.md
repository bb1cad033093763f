# A browser test failed once its fixture was 23 hours old

- **Found by:** CI.
- **Symptom:** "a queue that the first release stored is sent after the upgrade" lacked the text of its first request.
- **Cause:** The editor does not repeat a request after 23 hours, and the test used the real clock.
- **Fix:** The test sets the browser's clock to the day of the fixture. Its assertion is unchanged, and `queue.spec.ts` tests the expiry.
