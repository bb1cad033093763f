# A colleague's change erased an unsent reply

- **Found by:** an independent tester (a model).
- **Symptom:** The reply vanished when someone resolved its thread or moved its paragraph.
- **Cause:** The text was state of a form that is unmounted with its thread.
- **Fix:** The tab keeps unsent replies by person and thread, and lists their threads until they are sent or cleared.
- **Test:** `comments.spec.ts`.
