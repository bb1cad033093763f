# A rejoin kept the diverged states of dates and releases

- **Found by:** an independent operator tester (a model), on real peers.
- **Symptom:** Later dates silently lacked a sentence, and later releases failed with `release_mismatch`.
- **Cause:** `states/` survived, and each replay starts from the nearest stored state.
- **Fix:** `keel rejoin` deletes the dates. Releases may be the only copies, so they stay, marked as no base for a replay.
- **Test:** `StateCacheTest.stateThatARejoinKeepsIsNoBaseOfAReplay`.
