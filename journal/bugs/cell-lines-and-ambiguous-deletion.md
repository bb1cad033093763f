# Lines in cells, an ambiguous deletion, and other finds of exploratory tests

## Fixed

| Symptom | Cause | Fix |
| --- | --- | --- |
| A spreadsheet value that was pasted after `Shift+Enter` erased the cell's first line. | Its trailing CRLF makes it a row, which overwrites whole cells. | One cell fills an empty line of a cell with other lines. |
| The quoted cell `"25\n210"` became "25 210". | The plain text parser replaced line breaks with spaces. | Each further line is a paragraph of the entry. `clipboard.spec.ts` had expected the space. |
| `Shift+Enter` at offset 0 of a cell started no line. | An entry with children renders no line for its own empty text. | It inserts an empty paragraph. |
| "Fit 2 washers and 2 nuts.": one author deleted "2 washers and ", another wrote "4 washers", and the proposed combination was "Fit 4 nuts." | The deletion also aligns as "washers and 2 ", which overlaps nothing. | If repeated tokens let an insertion or deletion shift into the adjacent range, both are one range without a `changedSide`. |
| A menu's Indent entered a section that became the predecessor while it was open. | The command recorded only the row's parent. | It records the previous sibling too, and refuses if that differs. |

The texts do not tell which "2" was deleted, so a concurrent "4 nuts" needs a choice too.
Indent makes no check if the previous sibling is outside the loaded rows, or if the command was typed ahead of another one's result.

## Open

Each has a `test.fail` test. No fix was tried.

- A second Enter after a substep or warning puts the paragraph after the whole procedure, because `insertBlock` inserts into the nearest container (`nested-enter.spec.ts`).
- The Edits panel can attribute a colleague's change to an edit. If an edit changes which side of a sentence is shown,
  its difference includes the words of the side that it hid (`edit-difference.spec.ts`).

## Reported skips

An undo or revert of an edit in an open text conflict is skipped. That includes the undo of one of two different choices. The merge rules said both this
and that an undo removes a choice. A conflict now covers a whole sentence with a digit, so the skip is more frequent than in 0.3.0:
"50" to "99" cannot be reverted beside a concurrent "bolts" to "studs". The conflict's other side has "50".

## Not reproduced

An exponent and a concurrent change of another number in its sentence were reported to merge with no conflict. A later build listed
one in 5 of 5 runs, and `ExponentInSentenceTest` requires it.
