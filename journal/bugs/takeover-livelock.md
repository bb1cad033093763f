# A catch-up cancelled and repeated one request without a pause

- **Found by:** the simulator, seed 50078298, which never ended.
- **Symptom:** A peer that downloaded from two slow neighbours and then met a fast one sent cancels and requests in a busy loop.
- **Cause:** The fast source cancelled the first download to take it over, and then yielded to the second. The first restarted, and its end scheduled the next round at once.
- **Fix:** `StateDownloads` cancels a working download only when the new request is certain. The simulator fails a run with 200,000 events at one virtual time.
- **Test:** `SlowLinkTest.fastSourceTakesOverTwoSlowDownloadsWithoutALivelock`.
