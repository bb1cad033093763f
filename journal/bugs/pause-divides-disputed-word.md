# After a pause, the rest of a word went into a colleague's word

- **Found by:** a browser test on a loaded machine. Its clock had then been frozen, which hid the fault.
- **Symptom:** "Check " and "Wait. ", typed at one offset with pauses, left "Wait.  " on the page.
- **Cause:** A run of typing ended after 3 s, also while its unfinished word was a side of a conflict.
- **Fix:** An insertion continues an unfinished word after any pause, while the text is unchanged or the caret is in a conflict.
  The first attempt required the conflict, and failed because the peer can have it before the page does.
- **Test:** `text-conflicts.spec.ts`, "two words typed at one offset …", with the real clock and with pauses of 5 s.
- **Cost and limits:** A pause after a digit or a space still ends the run, and a deletion after one acts on the shown text, so
  nobody edits a hidden number.
