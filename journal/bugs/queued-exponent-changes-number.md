# A queued Superscript gave a number that nobody wrote

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** The 6 of 106 was raised while the peer was down, and a colleague wrote 206. The manual showed 20⁶, with no conflict.
- **Cause:** The editor sent a mark against the newest revision, so the peer saw no race.
- **Fix:** A mark on a part of a number names the text that its user saw, as a splice does.
- **Test:** `seen-state.spec.ts`, "a queued addition of an exponent …".
