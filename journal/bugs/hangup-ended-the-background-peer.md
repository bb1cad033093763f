# The peer of `keel start` ended with the terminal of a script

- **Found by:** an independent tester (a model).
- **Symptom:** After `ssh -t HOST keel start`, no peer ran.
- **Cause:** The child stayed in the caller's session and process group, and so received SIGHUP.
- **Fix:** It calls `setsid`. The program of that name was not used, since macOS lacks it.
- **Test:** `LaptopCommandsTest.backgroundPeerLeadsItsOwnSession`.
