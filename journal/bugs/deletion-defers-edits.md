# Deleting or moving the caret defers colleagues' edits beyond 10 s (open)

- **Found by:** an independent tester (a model).
- **Symptom:** While Ann keeps pressing Backspace, her peer merges no colleague's edit for up to 60 s. While she keeps moving the caret, it takes 15 s.
- **Cause:** Only an insertion yields to a due edit, because after a merge the next Backspace could erase a colleague's unseen text.
- **A fix was withdrawn** (`benchmarks/alternatives/merge-during-deletion.patch`). It merged an edit of 7 s between two deleted words, and one of 8 s at a caret movement. For 3 s after that, Backspace and Delete refused the changed words.
  Another independent tester (a model) got four wrong results from it in plain use, three of them with no conflict:

  | Ann's input | Result | Cause |
  |---|---|---|
  | Caret keys, then corrects 40 to 55 | "4055 Nm" | The guard refused the Backspaces of a correction and accepted its digits. It also covered unchanged words between two changes. |
  | Holds an arrow key, then two Backspaces | Ben's 125 became "1" | The next caret key replaced the start before its read, so the guard was not set. |
  | Selects 40 and types 55 | "555 Nm", and Ben's 125 was lost | Extending the selection merged the edit, and only deletion keys asked the guard. |
  | Deletes for over 7 s, then types | Her text inside Ben's sentence | She had not reached her number, so Ben's side was shown, and the erased words returned. |

- **The wrong guess** was that a merge is safe if the next deletion is refused. Selecting, deleting and typing are one correction, planned on the text that its user saw. No key tells where it ends, so a merge or a refusal inside it applies a part of it to another text.
  The delay is less bad: it gives a listed conflict with both values whole.
- **Also open:** The merge at 15 s has the same fault. If Ann has moved the caret in one paragraph for that long, without a pause of 3 s, her next keys change text that she has not seen: two Backspaces cut Ben's 125 to "1", with no conflict. Without that merge, the peer's own at 60 s would do the same.
  So does the merge at a pause, which needs only 1 s once an edit is 6.5 s old.
- **A fix needs** the keys after a merge to apply to the version that their user saw, until they pause, so that the result is a conflict. Keeping the cursor is the nearest attempt; see [phrase-continues-in-other-side.md](phrase-continues-in-other-side.md).
- **Tests:** In `typing-bursts.spec.ts`, the two tests "a user who only…", "Backspace after a caret key…" and "Backspace after a pause of 1 s…" are expected to fail. The four tests beside them have the rows of the table, and pass.
