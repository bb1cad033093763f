# 50,000 histories of each text workload

The first seed, 200,000,000, was chosen beforehand. No rule of the checker changed.

## Violations before the fixes

| Workload | Live | Offline |
| --- | --- | --- |
| `sentences`, shown | 69 | 0 |
| `sentences`, in a side | 9 | 14 |
| `live_typing` | 0 | 3 |
| `characters` | 3 | 3 |
| `traced_words` | 1 | 1 |
| `traced_characters` | 6 | 4 |
| `surrogate_pairs` | 6 | 4 |
| `words`, `quantities`, both replacement and both range workloads | 0 | 0 |

## Fixed causes

| Cause | Violations | Fix |
| --- | --- | --- |
| `continuesSeenTyping` accepted any change beside an author's latest key, also the undo or replacement of a whole word. | 57 | A change of whole words leaves no word unfinished, so the sentence rule applies. |
| It counted changes that only a superseded third head had not seen, so the author of a sentence was its typist. | 12 | It reads only the changes by which the remaining branches differ. |
| Two offline spaces at one point were one change made twice. The hidden one's typist continued before the shown one: "it.aaa". | 3 | Spaces that divide no word are all kept, as for live typists. That can show two spaces. |
| An undo restored a digit beside a side of a few words. | 4 | The sides are extended over the sentence before the request's first undo, while its words are whole. That reads the inverses twice. |
| A digit in the shown side kept a new number from extending a side without one (`sentences` 1893). | 0 | The condition applies to each side. |
| Erasing one's latest space counted as typing, so a side later got the fused word. | 2 | That erasure extends the sides. |

The live exception is still wider than typing at one point: keys inside an unfinished word combine with one other author's insertion in that sentence.
The `sentences` workload delivers only whole words, so it does not test that.

## Failed attempt

If the space at a side's bound is removed, the range takes in the next word, which the side lacks (19 violations of `sentences`).
Adding that word when the conflict is read, as for a join, fixed 17, but doubled a word in `hot_paragraph` seed 24.
The upper bound is a matter for `SideExtender`, which knows the versions.

## Extra spaces

Six violations were silent. The merge put the space between a join and concurrent typing at the end of the first text, under a key of whoever stored it.
Deleting the joined paragraph left it behind, and two authors stored two. It now precedes the joined text, under a key that depends on that text alone.
The cost: separating the paragraphs leaves the second with a leading space. [Resumed joins](resumed-joins.md) had another cause.

After both fixes, 50,000 histories each of `traced_characters` (live and offline) and `traced_words` (live) failed only on seeds of the table below.

## Remainder

These seeds were replayed with both clocks at `ccb16e4e`; the other histories were not run again there. `SideRangeSeedsTest` and `KnownTextFaultsTest` have the seeds.
The causes are read from the minimized histories, and no fix has confirmed them. `surrogate_pairs` also fails on the seeds marked \*.

"No token is lost" means that the history passes the remaining rules, `lost token` included, in a copy of the checker without the violated one.
`sentences` and `characters` have no such rule, so their entries are read from the last view of the minimized history.

| Workload | Seed | Clocks | Violation | Reported | All content is recoverable there |
| --- | --- | --- | --- | --- | --- |
| `sentences` | 200022495 | offline | An undo removes the space at a side's lower bound, and the side lacks the preceding word. | Conflict | Yes: the shown side has the word. |
| `sentences` | 200043683 | both | The same | Conflict | Yes, likewise |
| `characters` | 200027451, 200039489, 200042867 | both | A side is extended past a word that a join fused with its range. It loses that word, and gets a partly erased one. | Conflict | Yes: the shown side has the word, still fused, and the hidden one its author's change. |
| `traced_characters` | 200003912\*, 200013765 | both | A word is erased key by key, and only a later key extends the side over it. | Conflict | Yes: no token is lost. |
| `traced_characters` | 200009387\*, 200024670\* | live | The same | Conflict | Yes: no token is lost. |
| `traced_words` | 200023177 | both | A conflict spans competing splits, and a choice or a stale splice shows a word in both paragraphs. | Conflict | Yes: no token is lost, and one copy is in the conflict's range. |
| `traced_characters` | 200006063\* | offline | The same | Conflict | Yes, likewise |
| `traced_characters` | 16036065, 20002265 (of earlier runs) | live | The same | Conflict | Yes, likewise |

In the first five rows, choosing the faulty side as it is gives a wrong text: the reviewer must combine the sides.

## Repeated at `2e3a9fb6`

All 15 workloads other than `hot_paragraph` ran 50,000 histories with each clock, from the same first seed. Only the lowest seed of each rule was printed; each of those is in the table above.

| Workload | Live | Offline |
| --- | --- | --- |
| `sentences` | 1 | 2 |
| `characters` | 4 | 3 |
| `traced_words` | 1 | 1 |
| `traced_characters` | 4 | 3 |
| `surrogate_pairs` | 3 | 2 |
| The other ten | 0 | 0 |
