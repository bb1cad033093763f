# Queued text was credited to the next name

- **Found by:** an independent tester (a model).
- **Symptom:** In a manual without people, History named Carl for what Ann had typed while the peer was stopped, and his Ctrl+Z undid it.
- **Cause:** The queue had one name, which was the latest. The undo history compared only tokens.
- **Fix:** Each intent keeps its name, and a change of the name empties the undo history, as a sign-in does.
- **Test:** `web/tests/shell/pending-requests.spec.ts`.
