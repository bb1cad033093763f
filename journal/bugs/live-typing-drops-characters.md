# Live typing dropped characters

- **Found by** an independent tester of the page (a model).
- **Showed as** "Wheck the seal." for two sentences typed at one offset, "302" for 25 and 30 in one cell, and a lost digit when a colleague
  joined the next paragraph.
- **Cause.** Two unfinished words conflict, so one was hidden, and its typist went on in the other. The `live_typing` workload let the peer
  follow the cursor and only typed after a leading space, so it missed this.
- **Fix.** A splice can name a `cursor`. Where others are changing the same word, `CursorOperations` stores no merge and replaces only the
  typist's own head, as if their edits had not arrived. The merge rule is unchanged. Merging live keys by characters was rejected without
  building it, as it shows words that nobody wrote. Continuing the own version only during a conflict was built first, and left 10 of 6,000
  histories with a conflict between two typists.
- **Test.** `LiveTypingTest`, the `live_typing` workload, which now types as the editor does, and `text-conflicts.spec.ts`.
- **Cost.** A typist's word can be hidden for a few keys.
- **Regression.** An independent tester of the editor (a model) found that typing at an idle caret reverted a correction which the page had long shown. The first
  key now ignores only an insertion at the caret of the last second, and a run ends after a pause of 3 s, [except within a word](pause-divides-disputed-word.md). `text-conflicts.spec.ts` has both cases.
- **Third typist.** `live_typing` 6007618 divided a sentence, because a third typist's key stored the conflict of two unfinished words. A key in a burst now stores no
  conflict. That took the conflicts of 10,000 histories only from 69 to 63. A first key still stored it. That key now extends the version of the head whose text
  its page shows (`RevisionCache.findShownHead`), which took the conflicts of 6,000 histories from 49 to none. The workload no longer accepts any.
- **Later [fixed](../two-typists.md).** If that page is outdated, and shows a merge that no head has, the first key still stores the conflict (`live_typing` 10014456, one of 15,000 histories, with four typists).
  The sentences are then divided between its sides.
