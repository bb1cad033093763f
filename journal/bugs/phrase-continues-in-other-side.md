# The rest of a phrase goes into a colleague's side (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** Two people each type for over 7 s in one sentence. After the merge between two words, Ben's further words are appended to Ann's side, and his own is cut. The conflict is listed.
- **Cause:** That merge ends his cursor, so his next key applies to the shown side.
- **Two fixes were withdrawn,** because `random-typists.spec.ts` fused words with them:
  - Keeping the cursor failed 2 of 31 cases. In a conflict that spans paragraphs the keys did not appear, and a Backspace erased a colleague's character.
  - Merging before a space instead of a word, without keeping the cursor, failed 5 of 31.
- **Fix:** Among versions that changed a number, or changed none, a conflict shows the latest. So the merge between two words takes only the deferred edits that arrived before the typist's latest key (`mergesEarlierEdits`). The later ones, a fraction of a second old, stay deferred. Each typist's peer then shows their own side, and no key needs a cursor.
- **Still open:** The typist's side is hidden if only the colleague has changed a number so far, or if the colleague's clock is ahead. The rest of the phrase then continues the colleague's side, in a listed conflict.
- **Test:** `typing-bursts.spec.ts`, "a phrase continues in its own side", and `TypingBurstApiTest.replacingBurstMergesOnlyTheEditsThatArrivedBeforeTheLatestKey`. "A phrase without a number" is expected to fail.
