# Enter while two people type before one word

[Bursts of typing](typing-bursts.md) have replaced the caret rules of this entry.

## Problem

A line that is typed before "50 bar" is fused with that word until its Enter: "125 Nm50". Two such lines change one word, so they conflict while they are typed.
A key extends its author's own version and stores no merge, so that conflict ends by itself if both lines end with a space (3 of 3 runs on two peers).
A split has no cursor. It stores the conflict, and `findSplitPoint` moves it behind the shown word, which gives "1250" and " bar".
With Enter, all 15 runs of five such cases ended in a listed conflict.

## Decision

| Change | Cause |
| --- | --- |
| Enter moves a contested leading line into a new paragraph, and removes it from its author's own version (`leading-line.ts`). | The removal ends the conflict, so nothing is stored or split. The line's characters get new identities. |
| The editor numbers a hidden key forwards unless it precedes the device's own text (`addTextAlias`). | It took each key that the page lacked for a backward one, so own versions named characters that did not exist. |
| A first key at offset 0 omits what a colleague prepended in the last second (`startRun`). | It joined their unfinished word, which their removal then could not take away. |
| `splitText` has a `cursor`, and splits the own version while a conflict is unstored (`planOwnSplit`). | An Enter can cross the colleague's first key. The side then lacked its break: "125 Nm50". |
| A key whose described text is now a whole later paragraph applies there (`findInSplitOffText`). | A first key that crossed the colleague's Enter stored a conflict, and each later key added a side. |

Two peers, Chromium, 150 and 180 ms per key. The start offsets differ between rows, so the rows are not a controlled comparison.

| State | Runs with three whole paragraphs and no conflict | The others |
| --- | --- | --- |
| Before | 0 of 12 | Wrong offsets and fused numbers |
| The first change | 7 of 24 | The same |
| With the second | 16 of 24 | One had a wrong offset and no conflict: an unsaved key was previewed in the colleague's side. |
| With the third, and unsaved keys ignored in the check of the line | 43 of 48 | An Enter crossed a first key. |
| All five, mostly at offsets where that happens | 20 of 24 | A conflict whose two sides each have one whole line and its break |

## Failed and rejected

- **The own-version split alone,** with a merge rule for two whole leading paragraphs: two splits of own versions still listed a conflict. The merge rule was dropped.
- **The line's own version for every key beside an unsaved one.** After a join it was older than what the user saw, and each key added a side. Only a wholly unsaved line uses it.
- **Omitting prepended keys that a split and its undo followed.** The peer cannot derive that version, and stored a conflict (seeds 3 and 4 of `random-typists.spec.ts` with undo).
- **Looking for the conflict in the previous sibling too** did not remove the remaining conflicts.
- **Moving every leading line, unbuilt.** It would close the crossing, but a removal conflicts with any live typing in a sentence with a digit.

## Lines inside a paragraph

Two people type "125" and "48" at "Stop. |50 bar", and each presses Enter. The first Enter splits its own version. The order of the site ids decides the rest.

| After the first Enter | The second Enter, before | Change |
| --- | --- | --- |
| "Stop. 48", "12550 bar", no conflict | It could add an empty paragraph and leave "12550", with no conflict (1 of 12 runs). The caret had stayed behind "48". | The caret follows its key into the next node (`findCaretPosition`). |
| "Stop. 125", "50 bar", and the hidden side "Stop. 4850 bar" | It added an empty paragraph, and "48" stayed hidden (7 of 12 runs). | It inserts the hidden line before the split-off tail, and removes it from its own version (`findSplitOffTail`). |

With both changes, 16 of 16 runs showed three whole paragraphs. Each key was synchronized before the next; free timing was not measured.

The removal should end the conflict, but cannot once that is stored. `changeBreak` stored it after an own-version split, to read the words for an undo, and no longer does.
An insert between two parts stores it too, because it copies their boundary. The editor therefore sends the removal first, as an edit of its own.

- **A second own-version split** put its break before the shown line, and left the hidden side as it was. It was tried only while `changeBreak` stored the conflict.
- **Sending the removal and the new paragraph as one edit** ended the removal's cursor, and added a third side, "Stop. 50 bar".

## Joins and overtyping

A selection is anchored again after each read, which lost the fact that it was at the edge of a paragraph. `junctions.ts` keeps it: the first Backspace or Delete at a
colleague's join does nothing, and input there gets a space. The end of a selected word follows a colleague's keys that continue it. Before, overtyping "125" of a growing "12500"
listed "67800" and "12500", so 678 could not be chosen. Now the sides are 678 and 12500, or 678 replaces the finished number.

## Other habits

Two peers, Chromium, 150 and 180 ms per key, with start offsets of 0, 370 and -300 ms: three runs each, before these changes.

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
