# A peer did not start on a full disk

- **Found by:** an independent storage tester (a model).
- **Symptom:** After a clean stop, `keel serve` exited with "No space left on device".
- **Cause:** `endpoint.json` needs one free block, and its write was fatal.
- **Fix:** The peer serves, on its previous port and token, and retries the write each second.
- **Test:** `PeerLifecycleTest.servesWhileTheEndpointFileCannotBeWritten`.
- **Cost and limits:** Commands cannot find the peer until the file exists. The file is now synced, at two `fsync` calls for each
  start.
