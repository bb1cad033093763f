# Checking intent without knowing the rules

## Problem

Every test of the first release checked that peers agree. They agreed on "5560 Nm" after 50 was changed to 55
and to 60. A check of intent must not restate the merge rules, or it would share their faults.

## Options

- **A reference model of the rules.** The Lean model is one. It finds faults of the implementation, not of the rules.
- **Checks on entries and keys.** Exact, but they change with each change of the rules.
- **Checks on what authors saw (chosen).** Each word is unique, so it identifies its content through splits, joins and
  copies. The checker was written before the new rules existed, by someone who did not write them.

Each step draws from its own random numbers, so a failure is minimized by omitting steps. Most have three to five actions.

## The first release

Of 2,000 histories of each workload on `6d6e3ac`, these failed: structure 278, tables 386, characters 1,532, words 967,
replacements 1,425, separate ranges and live typing none. It garbled none of 5,556 sentences, and listed 298 needless
conflicts in replacements and 25 in live typing.

## Rules of the checker that were wrong

Each was shown by a minimized history from the authors of the merge rules, and judged by the checker's author.

| Rule | Correction |
| --- | --- |
| Every earlier view is a reference for order. | Not one that listed a conflict about that order. |
| A value is in one node. | Deleting the first row of a merged cell copies it, so duplicates are checked on the grid. |
| An immediate undo always restores the view. | The redo of a join whose target has moved away would reorder text. It is skipped, and says so. |
| An edit and its undo change no result. | They can close a text conflict, since their version is a common base. The result must still lose and invent nothing, and is counted. |
| A number and its neighbour must have been seen in one paragraph. | Seen across a paragraph break is enough. |
| No join resolves a conflict. | A join of the node that the conflict names does. |

## Exemptions for text that were tried without

| Exemption | Without it | Why it stays |
| --- | --- | --- |
| `History.separatedWords` | 9 of 8,000 histories fail | The checker records no view between the keys of one action. The exempted word is one that its author saw whole between two keys. |
| Text that a resolution typed again may show twice. | 2 of 16,000 fail | In the one that was examined, seed 3471 of `traced characters`, a choice typed a side again because its paragraph had moved, and a stale splice then brought the first copy back. That copy is in a listed conflict. |
