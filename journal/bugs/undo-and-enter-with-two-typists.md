# Undo and Enter while two users type in one paragraph

Timed key sequences on two connected peers (150 and 180 ms per key) found five faults. `web/tests/page/two-typists.spec.ts` replaces the timing
with a fixed order of requests from two tabs of one peer.

| Input | Result on two peers | On 0.3.0 | Result in the test |
| --- | --- | --- | --- |
| A types 125, Ctrl+Z, 130 while B types in that sentence | The undo is skipped with a notice, but moves the caret: "130125" | 130 | the same |
| B splits the paragraph before A's caret and undoes that | One digit of A is dropped, with a notice (8 of 8 runs, but not in one later run) | the same | the same |
| B presses End, Enter, Ctrl+Z while A types 1250 | B's caret returns inside the number: "12 Use bolt 4850 Nm" | the same | the same |
| Both press Home, type a value and press Enter before "50 bar" | "48 bolts", "1250", " bar is the limit.", in a listed conflict | the same | "48 bolts" is hidden |
| Both press Home, type a sentence and press Enter | One sentence is hidden in a listed conflict, and "Open the valve." is split after "Open" | no better | one sentence is hidden |

The last two tests assert the whole correct result, but reproduce only the hidden text. None of three request orders (alternating saved keys,
concurrent pairs of keys, concurrent whole texts) gave "1250" or split the existing text.

## Orders that did not reproduce a fault

- One key in flight during the undo of a split is saved. The dropped key is the one queued behind it.
- The undo of 125 is applied if it was one insertion and the sentence has no other digit. Three keys are three edits, and the undo of the last
  would leave a digit in a changed sentence, so the peer skips it.

## The caret after a skipped undo

`UndoHistory.revertStep` returns the step's selection before the peer replies. It now records the previous selection, which the page restores
if the reply lists that node as skipped and the user has not moved the caret. Applied undos are unchanged.

## The three faults of undo

| Fault | Remedy | Rejected, or wrong at first |
| --- | --- | --- |
| The undo of 125 is skipped, and 130 joins it | The editor erases an insertion of the last 10 s as Backspace would (`typed-text.ts`). It selects other typed text, so the next key replaces it. | A live exception in `SentenceContext` was not built: an inverse has no time, and the `sentences` workload forbids an undo that gives a new sentence with a digit. Judging the whole undo helps only if the sentence has no other digit. |
| A key in an undone part is dropped | The page lists that part in its host's `joined`. | That alone hid "Stop." in a conflict, as the rebuilt revision covered the whole paragraph. It now starts at the former boundary. |
| The caret returns inside a number | It skips the characters that have extended its word. | A caret before a word that the colleague had just started still fused (seed 38). Such a step now records the end of the text. |

With Ctrl+Z, 11 of the seeds 1 to 50 of `random-typists.spec.ts` failed, before the fixes for seeds 1 and 38. Only seed 38 listed no conflict.
In seed 1, a merge's space had the forward number of a backward key, so Backspace removed that space. Most others have two users typing at the start of one word.
