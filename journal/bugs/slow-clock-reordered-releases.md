# A slow clock reordered releases and replies

- **Found by:** an independent tester (a model).
- **Symptom:** Readers opened on a superseded release.
- **Cause:** Both were sorted by the clock alone.
- **Fix:** A reply stores how many messages it follows. A release whose clock is behind stores a sort key. Raising the date itself was rejected: one fast clock would falsify every later date.
- **Test:** `ReleaseOrderTest`, seeded.
