# Four of 100,000 simulator seeds fail

- **Found by:** `keel-simulate --seed 73000000 --seeds 100000`. The checkers were right in all four, against a first guess.

## An undone restore reveals a move into a deleted section (73006032, 73044754; P6)

- **Symptom:** Ann restores X while Ben moves it into S, and the restore wins. Cal sees both, and deletes S, which does not contain X. Ann undoes her restore without having seen the move. X is then in S, and deleted.
- **Cause:** Cal's context covered Ben's move. The undo of a move leaves an undo marker, which protects against such a deletion. The undo of a restore left one only if its author saw a move behind it.
- **Fix:** It leaves the marker unless that would itself show the node, which needs a deletion of an ancestor that does not name it.
  The marker alone hid `changed_order` conflicts, as it counted as a reordering on purpose (`InheritedTargetOrderTest`). So the node also gets an order entry that covers it.
- **Left:** That exception: the restored node was inserted concurrently with the deletion of its section. A marker there would need a delete marker too, and the node would no longer return with its section. A marker that names the deleted ancestor would do, but changes the proved rule. It is an expected failure.
- **Test:** `UndoAgainstDeletionTest`.

## The deletion of a retained, undone part (73095795; P4)

- **Symptom:** A move into the second part of a split was rejected as a cycle. The undo of the split ended the cycle, so the part was shown as retained, with that child. Deleting it left the child, and deleted the second half of another paragraph.
- **Cause:** Any request that named an undone part was taken to have raced with the undo, and repeated the split.
- **Fix:** The deletion of a retained, undone part deletes its children, unless its `base.version` lacks the undo.
- **Test:** `UndoAgainstDeletionTest`.

## A salvaged edit is archived before its causes (73072796; P3)

- **Symptom:** Damage covered remote edits and a local one. Their effects returned in a checkpoint, and the archive stored the local one first.
- **Cause:** The next local record names only the previous local edit and what followed it. That suffices to wait, but was also used to split the history gap, as if it had no other causes.
- **Fix:** Such a barrier is unordered unless what it names reaches back before the damage. The salvaged edits then enter the archive after the history of the lost ones, and stay in their salvage file until then.
- **Test:** `SalvagedOrderTest`, for every subset of three damaged records.

## Siblings

`TreeHistoryTest` runs only tree operations and undos on five nodes, under the same checkers, without disks or a network.
Drawing nodes uniformly found nothing in 30,000 histories. Naming the previous edit's node again found 6 in 150,000, all with the first two causes.
After the fixes, 4 of 600,000 other histories failed the check that a local edit removes only what it concerns. That check was too narrow, as P6 held in each:

- Three times, a redo ended a cycle. A rejected move applied again, and with it a deletion whose author had seen that move. The check now allows an undo this removal if an earlier edit had removed the node under its new parent, and the removal excuses nothing in the check of P6.
- Once, the undo of an insert into a hidden, undone part reverted the split that the insert had repeated. The check knew this only of a move.

One of 400,000 further histories broke P6. A move had overridden a deletion, and its author's next move pruned it, behind a colleague's restore and move. All three were then undone, and the deletion applied.
A move now stays while the node has a delete marker that is concurrent with it (`UndoAgainstDeletionTest`). By reading, the same remains possible against the deletion of a former ancestor, whose marker the mover's node does not have.
