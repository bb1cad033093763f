# Reversals: a redo against a concurrent revert

## Problem

Ben reverts Ann's edit while she undoes and redoes it. Her redo writes a new delete marker, label, target or boundary. Ben has not seen it, so his revert was cancelled with no conflict.

## Options

| Option | Result |
| --- | --- |
| Let the revert win: each kind of entry names the one that it repeats, and a revert leaves a tombstone | Not built. It changes the rules of liveness, placement, boundaries and joins, and their proofs. Ann's redo would then be cancelled silently. |
| List any two concurrent undos with opposite results | Not built. Two authors who each delete a step and undo that, one of them with a redo, would get a conflict. |
| Record each reversal under the id of the original edit | Chosen: one rule for all kinds, and no merge result changes. |

## Design

Each undo, redo or revert leaves a record on the nodes whose position, label, attribute or [mark](bugs/redo-cancels-revert-of-markup.md) it has changed. It names the original edit, which the record of an undone undo passes on,
and replaces the records of that edit that it saw. Two with opposite parity are therefore concurrent. They are a `concurrent_undo` conflict if both of these hold:

- The node shows the result of one of them, which is known by a hash.
- The other's author made an odd number of reversals since the common state. An undo and its redo that lose to a revert are no conflict.

Any other edit of that property removes the records. A node omits a conflict that an ancestor lists for the same edit.

## Cost

One entry for each node and property that an undo changes; a node keeps 16 of each device. Text has none, as its merge knows [which restoration a redo removes](bugs/redo-after-restart-cancels-restored-text.md). Undos of earlier releases have none, so their races stay unlisted.
