# Taking both authors' changes

## Problem

A side of a conflict is a whole sentence if that has a digit. Choosing the corrected torque would discard a colleague's corrected spelling,
and the reviewer would have to find the differing words by eye. The state has each side's text, but not the text that they started from.

## Options

| Source of "who changed what" | Result |
| --- | --- |
| None: the reviewer picks each difference | Kept as the fallback. The reviewer cannot tell the old value from the new one. |
| The newest version in the node's history that mixes the sides | Not built. After an author's first of two edits such a version exists too, so that first change would be dropped. |
| A replay of the edits that the text heads of all sides cover | Chosen (`ConflictBase`). |

| Comparison | Result |
| --- | --- |
| Compare the sides, then search the base for each difference with its context | Failed 1 of 7 examples. "6 bolts" and "4 new bolts" differ in one range, which neither has unchanged. |
| Align each side with the base, in whole words with their marks | 7 of 7 (`SideComparison`). |

A wrong guess: that a head's context covers the earlier heads. It has the highest id of content, so the test is on an edit's first id.

The result is only a proposal. `resolve` takes the text itself, so the reviewer saves what they saw, and the conflict's id refuses it if a side
has changed. It writes a confirmation, so a concurrent choice of a side conflicts with it, and two equal combinations apply once.

## Limits

The reviewer picks each difference if the history has a gap, if one side's edit had seen the other's (a splice against a stale revision,
or typing after the merge), or if adjacent changes align ambiguously: "dd 20" to "y z 20" also reads as an insertion before 20. Each request replays the paragraph's history, so a card makes it only on a click.
