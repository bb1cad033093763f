# A refused edit published the unfinished word before it

- **Found by:** an independent tester (a model).
- **Symptom:** After "12" and a refused "50 " with `Keel-Word: finished`, colleagues saw "12".
- **Cause:** The peer took the header of a refused edit as that of a saved one.
- **Fix:** Only a durable edit finishes a word.
- **Test:** `TypingBurstApiTest.refusedEditDoesNotFinishAWord`.
