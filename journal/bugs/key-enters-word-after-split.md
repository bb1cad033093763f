# After a split, a key went into a colleague's word

- **Found by:** a developer (a model), from the live typing of an independent tester of the clients (a model).
- **Symptom:** One user typed Y1135 while another pressed Enter at that point and typed "Z114.". The manual showed "Z114.5".
- **Cause:** The caret followed the split, and `findHiddenVersion` ignored an own version that named another paragraph.
- **Fix:** The own version applies in whichever paragraph the caret is.
- **Test:** `typing-at-split.spec.ts`. Without the fix it failed in one of three runs.
- **Open:** In random live typing with splits and restarts, an unfinished word can still show while a hidden side of its conflict has the whole word. Fifteen scripted orders of requests did not reproduce that.
