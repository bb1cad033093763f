# Deleting or moving the caret deferred colleagues' edits beyond 10 s

- **Found by:** an independent tester (a model).
- **Symptom:** While Ann kept pressing Backspace, her peer merged no colleague's edit for up to 60 s. While she kept moving the caret, it took 15 s.
- **Cause:** Only an insertion yielded to a due edit, because after a merge the next Backspace could erase a colleague's unseen text.
- **Fix:** A deletion that goes on to the next word yields to an edit of 7 s, and a caret movement to one of 8 s if its user has not typed for 5.5 s. For 3 s after such a merge, Backspace and Delete refuse the words that it changed (`UnseenChanges`).
- **Cost:** That refusal covers everything between the first and the last difference of a paragraph.
- **Not changed:** A caret movement within 5.5 s of a key may be a correction inside a number, so it still merges only an edit of 15 s.
- **Test:** `typing-bursts.spec.ts`, the three tests "a user who only…".
