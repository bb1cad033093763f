# Keys after a caret movement changed a colleague's unseen number

- **Found by:** an independent tester (a model).
- **Symptom:** Ann typed 1280, Left, Backspace and 5 while Ben's 975 waited for her pause, which gave 955. End and Backspace cut his 125 to 12, and Tab and a value gave "35 42" in a cell, both with no conflict.
- **Cause:** A caret movement ended the burst, which merged the deferred edits just before the keys that were meant for the shown text.
- **Fix:** The next burst replaces the previous one in one request (`replaces`), so the deferred edits of the caret's text stay deferred. A caret key never waits, and the first key after it does not yield.
- **Test:** Three sequences of `typing-in-conflict.spec.ts`; `TypingBurstApiTest.replacingBurstPublishesTheWordAndKeepsOnlyItsOwnTextsDeferred`.
- **Cost:** Someone who moves the caret in one paragraph without a pause of a second, and finishes no word, delays colleagues' edits for up to 15 s. A key can still follow a merge within the user's reaction time then, or if no burst was open.
