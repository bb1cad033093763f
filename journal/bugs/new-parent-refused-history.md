# A peer refused history to its new parent

- **Found by:** the simulator, seed 111.
- **Symptom:** An edit stayed unsent for 10 s after a heal, because each request of the parent got `BUSY`.
- **Cause:** After an upload of history, the peer leaves the tree time to relay it, and refused even a new parent meanwhile. A former parent that kept polling also renewed its reservation.
- **Fix:** The present parent is never refused history.
- **Test:** `SimulationTest`, whose fixed seeds include that one. There is no directed test.
