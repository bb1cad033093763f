# Every choice is an entry

## Problem

A dismissal stored only its conflict's fingerprint. A concurrent choice of another side replaced the value, so that conflict no longer
existed, and the first reviewer lost with no notice. `ConflictChoiceTest` showed that for labels, attributes, moves and orders. The editor's
"Keep it" against "Delete it" had the same cause: both are a dismissal, and one is followed by a deletion.

## Options

| Option | Result |
| --- | --- |
| A dismissal writes the shown value or move again | Failed earlier: it revived removed attributes and reordered siblings. See [bugs/opposite-resolutions.md](bugs/opposite-resolutions.md). |
| `Choice(fingerprint, side)` | Not built. Once a resolution has removed the sides, their values are not in the state, so a card could not offer them. Nor does it tell "Keep it" from "Delete it". |
| `Choice(fingerprint, outcome)` | Chosen. The outcome has the chosen value or position, or the node that the same edit deleted or restored. |

Five expected failures pass. `OppositeChoiceTest` checks eight kinds of choice for disagreement, agreement, undo, redo and revert.

## Details

- A disagreement about a label, attribute or position is listed with that kind, so existing clients can resolve it. It is listed only while
  a chosen value is in effect, so a later relabel or move closes it and has no entry to remove. Other disagreements are a `concurrent_choice`.
- The plan was that a later choice removes those that it saw. That is unnecessary: a disagreement has a fingerprint of its own, and is closed
  like any conflict. Removal would also hide a third reviewer's choice that arrives later.
- A value that a resolution copied to the parts of a split counted as each part's own, which hid a concurrent correction. The choice now identifies it.
- Texts keep their confirmations, which must also compete with ordinary typing. "Keep this" for crossed moves still repeats the move.

## Costs and limits

One more entry for each choice. A node keeps those of its latest 32 conflicts, and all that are listed. A dismissal of format 3 or earlier has no choice.
