# A peer refused history to its new parent for up to 30 s

- **Found by:** the simulator, seed 111.
- **Symptom:** An edit stayed unsent for 10 s after a heal, because each request of the parent got `BUSY`.
- **Cause:** After an upload of history, the peer leaves the tree time to relay it, and refused even a new parent meanwhile.
- **Fix:** An upload that has ended no longer excludes the parent.
- **Test:** `SimulationTest`, whose fixed seeds include that one. There is no directed test.
