# Enter while two people type before one word

## Problem

A line that is typed before "50 bar" is fused with that word until its Enter: "125 Nm50". Two such lines change one word, so they conflict while they are typed.
A key extends its author's own version and stores no merge, so that conflict ends by itself if both lines end with a space (3 of 3 runs on two peers).
A split has no cursor. It stores the conflict, and `findSplitPoint` moves it behind the shown word, which gives "1250" and " bar".
With Enter, all 15 runs of five such cases ended in a listed conflict.

## Unfinished attempt

`own-version-split.patch` gives `splitText` a `cursor`, inserts the boundary without storing the merge, and writes the head as a key does.
It also stops two live, whole paragraphs that start with numbers from competing. It is not applied, because its own test fails at the first schedule of all four inputs:

| Lines | Result |
| --- | --- |
| "125 Nm", "48 bolts" | The line with the lower keys ends first, and the conflict ends. The other's next key applies at its request's offset, which the test's client had not moved to the new paragraph. |
| The three others | The line with the higher keys ends first. Both splits extend their own versions, but the merge still lists a conflict, also without a digit. The cause was not found. |

The patch also tries to keep a [retyped last value](bugs/retyped-value-crosses-split.md) behind a split after a restart: the editor describes its text after a deletion,
and the peer searches the emptied part for the erasure. Its test still gives "Fill tank 2 270" in the first paragraph; that note has the cause and the applied fix.
These results do not show that a split of the own version cannot work.

## Other habits

Two peers, Chromium, 150 and 180 ms per key, with start offsets of 0, 370 and -300 ms: three runs each, without the patch.

| Input | Result |
| --- | --- |
| Pasting lines at the start or end beside a typist, or by both; End and Enter in a step by both; Tab beside a typist | All text is shown whole. |
| Both overtype one number, or the same cells | A conflict with both whole values; one also had the sides "9" and "90512". |
| Overtyping a number that is still being typed | "6782500" and "67800 N" in 2 runs, in a listed conflict |
| Both overtype a number, and one presses Enter | "6" in 1 run; the conflict has both whole values. |
| Overtyping a line to which the other appends | An unfinished sentence in 1 run, in a listed conflict |
| Delete by one and Backspace by the other in one number, then new digits | Keys removed neighbouring text in 2 runs ("340m."), in a listed conflict. |
| Delete at the end and Backspace at the start of adjacent paragraphs | In 1 run the join had arrived, so Backspace made 125 into 12, with no conflict. |
| Delete after "12" shortly before the other types "340" at the start of the next paragraph | "12340" in 1 run, with no conflict |
| Both type a value and Shift+Enter at the start of a cell | One value is hidden, with six conflicts, in 3 runs. |
| Both press Enter before a word, or Shift+Enter at the end of a cell, and type | A divided word in 1 run of each, in a listed conflict |
