# A warning stayed behind a moved picture unlisted

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** A warning inserted before a concurrently moved picture without a caption gave no conflict.
- **Cause:** A node without text or label counted as empty, and got no keep marker.
- **Fix:** A picture gets one.
- **Test:** `OverriddenEditTest.warningBeforeAMovedPictureIsListed`.
