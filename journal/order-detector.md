# One order detector

## Problem

Each command has [crossings](crossed-gaps.md) of its own, and overlapping commands escape them. Thirteen recorded `nesting` seeds fail with no
conflict. So does 1 of the 20,000 from seed 70000000 (70019864); none of as many `structure` histories does.

## Design

- After each transaction, `OrderRecorder` gives each positioned node a `SeenOrder` entry: its neighbours in document order, and the moves that its author saw.
- A neighbour is the start or end of a node's text, which one node id names through every split and join.
- A transaction that reorders content marks its entries as deliberate. An indent, split or join passes the marks of the ancestors that it leaves or enters to its node.
- A reversed pair is `changed_order`, unless an unseen deliberate move has carried one end. It can be dismissed, but restores no order.

## Results

| Variant | Of the 14 failing seeds, passing |
| --- | --- |
| Each edit is classified alone | 6 |
| The two edits of Enter in a step with substeps count as keeping the order | 10 |

In 11074358, no edit had the reversed pair as its neighbours. Seeds 10049051, 30002640 and 60024293 fail the rule for ancestors, not that for order.

**The crossings must stay.** With only the new detector, 20 of 2,000 `nesting` histories change the order with no conflict.

Mean encoded bytes of an action in 1,500 `nesting` histories. Time, the bytes of a heal, and the cost of making each inserted node a conflict candidate were not measured.

| | Insert | Move | Indent, outdent, heading | Split | Join | Restore | Undo | Delete |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Without entries | 76 | 79 | 139 | 121 | 125 | 65 | 72 | 47 |
| With entries | 94 | 99 | 168 | 137 | 147 | 83 | 88 | 47 |

## What held the first version back

- Two tests of `UndoPropertiesTest` fail (seeds 395 and 524): sequential edits, undos and reverts list a needless conflict. Three rounds of fixes each
  moved the failure to a later seed. They concerned empty nodes that are passed, the undo of a split, and neighbours that the same revert restores.
- Two tests of `UncachedNodePropertiesTest` fail: the undo of a deletion writes more records, and an edit's bytes differ between two runs that must be equal.
  The likely cause, not confirmed, is that the recorder reads the touched nodes, which lack those with a pending state.
- The editor and the OpenAPI file lack the side's action `order`.

## Wrong guess

That neighbours and a context suffice. Most of the code decides whether a reversal was deliberate, long after the move.

## Requiring a concurrent entry

A second attempt lists a pair only if a node that carries exactly one end has an entry that neither covers the reversed one nor is covered by it.
The 15 seeds are the 14 above and 41001639 (offline clocks). No variant lists a conflict in 2,000 sequential `nesting` histories.

| Variant | Of 15 seeds, passing |
| --- | --- |
| As above | 11 |
| A concurrent entry is required | 11 |
| The same, and a context also covers the entries of both neighbours and their ancestors | 11 |
| As above, but an insert writes no entry, and so is no conflict candidate | 4 |

Inserts therefore need their entries. The requirement loses no seed, but does not suffice: with the third variant, seed 395 of `UndoPropertiesTest` passes
and seed 524 still fails, as do both tests of `UncachedNodePropertiesTest`. The likely cause, not confirmed, is that a context names only nearby entries,
so that sequential edits of two sites can look concurrent. `undoneJoinToTheParentPassesNoConcurrentSubstep` throws instead of failing its assertion.

| Remaining seed | History |
| --- | --- |
| 10049051, 30002640 | Separated text misses a concurrent move of its host. `changed_order` names both nodes, but the rule for ancestors requires another kind. |
| 60024293 | The undo of a join is concurrent with the undo of its host's move. The text stays at the withdrawn position, with no conflict. |
| 11074358 | A join displaces a concurrent substep, which is listed. A concurrent outdent of that substep closes the conflict and keeps the wrong order. |

## Finishing it

| Fault | Cause | Fix |
| --- | --- | --- |
| A sequential revert listed a conflict (seed 524). | Each entry of one edit had its own context, so some missed the author's earlier entries. | The entries of an edit share one context. |
| Cached and uncached documents wrote different bytes. | The children that a restored retained node reveals are touched only if cached. | They get no entry. |
| An undone deletion wrote two more records. | Reading a neighbour cached it. | The recorder reads an uncached source. |
| 200027282, 200031265 | A part's inherited move counted as deliberate. | The entry of the moved node decides. |
| 11074358 | An outdent passed a joined text, which has no displacement. | It is a `concurrent_join`. |
| 200031545 | A second undo replaced the record of the first. | Three earlier records of the same position stay. |
| `Enter` at the end of a step with substeps counted as deliberate. | Its second edit passes no content, so it was not recognised. | Every edit is checked. |
| A delayed insert missed a step that left over 16 moves ago. | A parent names 16 departures. | If all 16 are unseen, the request walks the whole manual once. That was not timed. |

A rule for separated text that misses the undo of its host's move fixed 60024293, but listed a conflict after a restart in a sequential history. Renewing the carried marker replaced it.

Of 50,000 `nesting` histories from seed 200000000 with offline clocks, one fails: 200037117 lists a `changed_order` that names other nodes than the checker's pair.
Seed 30002640 lists one too, where the rule for ancestors requires another kind. Both are expected failures.

## Restoring an order

`RestoredOrderPropertiesTest` merges up to three order-keeping commands of each of two peers, restores every order, and compares the result with each author's view.

| Restoring is refused if | Histories | Wrong, with no conflict | Refusals |
| --- | --- | --- | --- |
| Never | 20,000 | 17 | 0 |
| A moved node's own pair is reversed | 20,000 | 7 | 37 |
| Also if any nearby pair is reversed, or the parts of one text | 40,000 | 0, but four right restorations of other tests are refused | 183 |
| The same, except deliberate moves and the conflict's other node | 40,000 | 1 (21551) | 174 |
| The same, but that node is exempt only if it is a part (chosen) | 40,000 | 0 | 178 |

## Cost

For 50,000 uncontended inserts into 500 sections, in three alternating runs on a heavily loaded machine:

| | Before | After |
| --- | --- | --- |
| One insert | 56 to 63 µs | 88 to 106 µs |
| The first listing of conflicts | 0.25 to 0.37 s | 1.3 to 1.9 s |

Every inserted root is still a conflict candidate. Only its entry names its pairs, and the regrouped node that reverses one need not be its neighbour.
The index's memory and the time of a heal were not measured.

## A related attempt

Keys that follow joined children (`ChildKeys` in `8f0f3a53`) were tried again. `RestoredOrderTest.undoneJoinToTheParentPassesNoConcurrentSubstep` then passes,
but seed 30 of the differential test still fails on [a resumed join](bugs/resumed-join-differs-from-proof.md), so they were not merged then.
The figures for 10 seeds, for the detector alone and for bytes were measured with those keys.
