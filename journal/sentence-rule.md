# A sentence with a digit is one unit

## Problem

The unit of a text merge was a word, which English patterns extended to a quantity. Two people with one edit each could get a value that
nobody wrote, with no conflict: "10 to 20 bar" became "18 to 15 bar", and "50 lbf ft" became "55 lbf in". Each new pattern left another
notation open, and one fix was withdrawn because the Lean model ended a region at any unchanged word.

## Options

These numbers are from a prototype, before the ranking and the refinements below.

| | Words and patterns | **Sentences with a digit** | All sentences |
| --- | --- | --- | --- |
| Conflicts among 10,000 synthetic offline pairs of edits in one real paragraph | 17% | 25% | 71% |
| The same, in paragraphs with a digit | 23% | 69% | 73% |
| Merged paragraphs whose text changes at the upgrade, of 5,000 | | 9% | 63% |
| Offline `sentences` histories that show an invented sentence, of 3,000 | 1,244 | 0 | |
| The same, in a side | 485 | 29 | |

Every known fault had a digit, so other sentences still merge by words. Without an exception for live typing at one point, 412 of 500
`live_typing` histories failed.

## Design

- The word-level merge is a proposal (`HunkMerger`), which `SentenceRule` accepts or refuses.
- A boundary needs no word list (`Sentences`). A capitalized word of three to six letters ends no sentence, because of "Max. Torque".
  So "Stop. Use 50 Nm." is one unit, which costs only a conflict.
- A version that changed a number is shown first, then one that changed the word after a number (`BranchRanking`).
- An inverse has a 31-bit hash of the rest of its sentence (`SentenceContext`). The prototype stored 64 characters on each side instead,
  which misses a change that is further away. An inverse of an earlier format is compared by the words that it has.
- The rule classes of formats 2 and 3 are copies in `keel.core.legacy`. They share cells, patches and marks with the current merger.
  The quantity patterns exist only there. `SideExtender`, `SideRanges` and `SideContexts` stay, without patterns: a side of format 3, or one from
  before its sentence had a digit, is only some words, and a choice would pair it with a later unit.

## What failed

| Attempt | Result | Now |
| --- | --- | --- |
| The conflict reaches to the next boundary that all versions have. | A sentence that one author appended was hidden with their side. | An inserted space that is a boundary in each version also ends the conflict. |
| Words that are typed beside a side join its range. | Sides got unfinished words ("to 55 b o m"), in six workloads. | They stay outside. |
| A deletion of the whole sentence counts as a changed number. | It always hid a concurrent correction. | A version without a number has the lowest rank. |
| The merge stays by words if a version has `[…]`. | Not adopted: without the patterns, it would combine a number with another author's unit. | One whole version is shown. If there is none, every version is listed. |
| The derived head of format 1 counts as a whole version. | It showed "barWait", the fusion of two edits of 0.1.0. | Against several heads it counts only if the proposal lists no conflict. Never counting it combined two changes silently. |
| Superseded versions are removed for a whole sentence without a digit. | An undo hid another author's characters (`ConcurrentUndoPropertiesTest`, seed 115). | Such a sentence takes the former path. |
| A part of a refused range is checked without its superseded versions. | The proposal still had their words (`sentences` 40004563). | It is checked against all versions. |
| A conflict whose paragraphs were joined in reverse order has two ranges in one paragraph. | With a second side they overlapped, and a choice lost a word (`traced_words` 40003393). | Adjacent ranges are one. |
| Lean decides a region's author inside `selectCells`. | That ran once for each cell, and 600 histories did not finish in 11 minutes on five threads. | `mergeRegion` decides it once. |

## Results

Of 15,000 `sentences` histories with offline clocks, from seed 40,000,000, none shows an invented sentence, and 2 list one in a side.
These seeds were also used to find the faults above. Lean accepts every text in the 592 of 600 differential histories that were compared
to their end; the other 8 stopped at a difference in a deletion.

Finding and hashing a sentence of 106 characters takes about 3 µs on a loaded machine, for each local splice. The merge was not timed.
A choice discards the other author's unrelated change of that sentence, unless the reviewer takes both changes. A replacement in the
whole manual conflicts with any concurrent change of the same sentence, and its revert skips that sentence.
The undo rule changed the histories of `MarkedValuePropertiesTest`: four of its five known failing seeds pass, and seed 4900 fails.

## Open

- A stored side of a sentence without a digit can take in the next word once its shown word is deleted (`sentences` 40012212). The card shows that range.
- Sentences without a digit still combine: "Open inlet" can become "Close outlet".
