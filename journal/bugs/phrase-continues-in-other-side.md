# The rest of a phrase went into a colleague's side

- **Found by:** an independent tester (a model).
- **Symptom:** Two people each typed for over 7 s in one sentence. After the merge between two words, Ben's further words were appended to Ann's side, and his own was cut.
- **Cause:** That merge ended his cursor, so his next key applied to the shown side.
- **Fix:** The cursor outlasts it. The merge now precedes a space if it can, which continues the own side, and forms no word if the peer cannot continue that.
- **Test:** `typing-bursts.spec.ts`, "a phrase continues in its own side".
- **Open:** A user who only deletes does not yield, and so delays colleagues' edits for up to 60 s. After a merge, their next Backspace could erase a colleague's text.
