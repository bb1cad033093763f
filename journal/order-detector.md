# One order detector (built, not merged)

## Problem

Each command has [crossings](crossed-gaps.md) of its own, and overlapping commands escape them. Thirteen recorded `nesting` seeds fail with no
conflict. So does 1 of the 20,000 from seed 70000000 (70019864); none of as many `structure` histories does.

## Design

[order-detector.patch](order-detector.patch) applies to `6db8efca`. It is unfinished, which does not show that the design fails.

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

## Why it is not merged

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

## A related attempt

Keys that follow joined children (`ChildKeys` in `8f0f3a53`) were tried again. `RestoredOrderTest.undoneJoinToTheParentPassesNoConcurrentSubstep` then passes,
but seed 30 of the differential test still fails on [a resumed join](bugs/resumed-join-differs-from-proof.md), so they are not merged either.
The figures for 10 seeds, for the detector alone and for bytes were measured with those keys; the patch lacks them.
