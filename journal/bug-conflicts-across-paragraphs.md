# Conflicts across paragraphs revive, double or fuse words

- **Found by** the intention checker's traced workloads. Each history has at least four overlapping edits.
- **Fixed.** The undo of a resolution split the chosen word (`traced_characters` 1866). The resolution had restored the side before it joined the
  paragraphs, so the join recorded words that nobody saw. It now joins first. `IntentionTest` keeps the seed, with four recorded ones that pass after
  the other text fixes; which fix changed each of those was not examined.
- **Fixed.** A split after a deletion in the same edit moved to the end of the word, because it took that deletion for someone else's. A developer (a model)
  found it; `ColleagueTextTest.splitFollowsTheDeletionOfItsOwnEdit` shows it.

The others are open, in `KnownTextFaultsTest`. Their causes are from reading the minimized histories; no fix was tried, for lack of time.

| seeds (C: characters, W: words) | result | cause |
| --- | --- | --- |
| C 35349, 74765; W 109374 | an erased word returns | A chosen side reaches into a deleted paragraph, so it is typed again, and that paragraph later returns. |
| C 120034; W 24961, 61287 | the same | A side names only its two bounds. After a move, join or restore they enclose other text than it replaces. |
| C 129155; W 125266 | an edit and its undo change the text | The pair stores a merge, whose head then competes. |
| C 124262, 84174, 5005105 | two words fuse | With competing joins, a version gets a join that its author did not see. |
| C 5003010 | a letter shows twice | A move separates the parts of one conflict, which are then merged separately. |
| W 6009507 | paragraphs leave the manual for the memory area | After two crossed joins, a third one closes a cycle. |
| W 16007; C 68967 | a deleted paragraph returns | A join and its undo outlive the undo of the move that had kept it. |
| `live_typing` 6007618 | a sentence is partly in a hidden side | A third typist stores a conflict between the other two. |
| `marks` 6004119 | a mark shows twice | An undo restores both its own copy and that of a merge. |

Two smaller faults have expected failures in `ColleagueTextTest` and `TextMarkTest`:

- Two equal choices of a side with a paragraph break leave an empty paragraph, as any two splits at one offset do.
- A mark that is added with no change of the text belongs to no version, so 10⁶ against 206 gives 20⁶. Heads of format 2 do not say which marks
  their authors saw, and treating those as unseen would strip marks in an upgrade.
