# The rest of a phrase goes into a colleague's side (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Two people each type for over 7 s in one sentence. After the merge between two words, Ben's further words are appended to Ann's side, and his own is cut. The conflict is listed.
- **Cause:** That merge ends his cursor, so his next key applies to the shown side.
- **Two fixes were withdrawn,** because `random-typists.spec.ts` fused words with them:
  - Keeping the cursor failed 2 of 31 cases. In a conflict that spans paragraphs the keys did not appear, and a Backspace erased a colleague's character.
  - Merging before a space instead of a word, without keeping the cursor, failed 5 of 31.
- **Test:** `typing-bursts.spec.ts`, "a phrase continues in its own side", is expected to fail.
- **Also open:** A user who only deletes does not yield, and so delays colleagues' edits for up to 60 s. After a merge, their next Backspace could erase a colleague's text.
