# Undo across splits and restarts

## Problem

A randomized browser test on an imported S1000D module undid all its steps and compared the export with the original. A
typed character had stayed, and an inline object had lost its markup. Both histories held a split that had been undone.

A boundary is never removed, so undoing a split copied the tail back, until [joins](#joining-instead-of-copying) replaced that.
The undo of an earlier edit had to act on the copy.
`UndoPropertiesTest` checks that: one author makes up to 27 replacements, objects, splits, undos and redos in four characters,
and every undo must return exactly to the earlier state. The simplest failure was to select the end of a paragraph, press
Enter and undo. The text came back in the deleted tail, where nobody saw it.

## Steps

| Change, each on top of the last | Failing histories |
| --- | --- |
| None | 1,114 of 2,000 |
| Record a join for an empty tail too; record each restored run as a join; follow chains; map marks | 60 of 2,000 |
| Position a restored run only by neighbours whose copies still exist | 5 of 2,000 |
| Keep a copy's key after the last key before the split | 58 of 20,000, so no gain by itself |
| Find a neighbour by the member that holds its key now, not the one at the time of the join | 4 of 20,000 |
| Look for a neighbour in the joined members that follow, and through boundaries at a member's start | 34 of 200,000 |
| Insert the copies before the replaced text is removed | 24 of 200,000 |
| Record both neighbours of removed text, and keep the copy between them or their copies | 0 of 600,000 |

The last 24 failures restored text at a wrong position. Its position was inferred from the keys of a joined member, but a
restored run is copied straight into the live member, so a removed key and a copy have no common order. The shortest history
that we found has five edits: in `abcd`, replace `ab` by `A`, delete `A`, replace `c` by `C`, then twice split and undo.
Undoing the replacement and the deletion gave `cAd`. The inverse now holds the neighbours (`RemovedText`). When one author undoes
in reverse order, they are adjacent again, which leaves one position.

## Marks over several characters

The test above marks single characters only. A second generator adds ranges of up to four characters, overlapping marks and up
to 52 steps. It found a failure in two edits: mark `abc`, select `bcd`, press Enter and undo. Only `a` was marked. A mark's keys
may be those of removed characters, and a join lost them.

| Change, each on top of the last | Failing histories |
| --- | --- |
| None, with up to 27 steps | 2,878 of 50,000 |
| Move each end of a mark to the copy; record the shown extent of a mark that a splice resizes, and restore it | 90 of 50,000 |
| Never end a mark in the joined tail | 26 of 100,000 |
| Leave the text of joined members out of every extent | 41 of 200,000, so no gain by itself |
| Restore a mark that covered only a replacement; move ends that lie between the copy and the boundary | 6 of 300,000 |
| Always give a restored mark the keys of shown characters | 0 of 300,000 |
| The committed generator: 52 steps, nested marks of one type, removal of marks | 84 of 200,000 |
| Among marks with one extent, prefer the expected keys | 13 of 200,000 |
| Skip joined text in the remainders of a removed mark; move every mark that overlaps the tail | 0 of 200,000 |

## Undo out of order

Two peers that undid their edits in any order found two more cases.

- Undoing a split whose first half had been split again appended the tail to the first part, ahead of the second. It now goes
  to the preceding live part.
- A character that returns under its old key can sort behind the copy of its right neighbour, in 15 of 150,000 such histories.
  That undo is refused. A copy under a new key would be correct, but two people who undo one deletion would get the text twice.

These histories have no expected text, so they were checked for convergence and errors only.

## Joining instead of copying

Undoing a split is now a [join](paragraph-join.md), which keeps every key. All the steps above became unnecessary and were
deleted, with the refusal. The generator gained joins, inserted paragraphs, restarts and a check that one author never gets
a conflict. To run it longer: `mvn -pl core test -Dtest=UndoPropertiesTest -Dkeel.undoSeedCount=200000`.

## Table commands

Undoing a command also undid the pins that it had written, although a later column deletion relied on them. The values of
every original row then moved one column to the left. Pins are now edits of their own that nothing undoes.

## After a restart

Inverses were closures over one process's site table, so a restart or an installed checkpoint ended undo, and so did 2,000
keystrokes.

| Option | Verdict |
| --- | --- |
| The browser removes what it typed | It could restore deleted text only as new characters, so two undos of one deletion would double it. |
| Derive inverses from the log | A checkpoint from another peer replaces the state that they need. |
| Give the inverse to the client | It holds order keys, so it would need a signature, and a retry would have to return it too. |
| A file of its own | Another write for each save, and it could lose the newest step at a power loss. |
| **Encode it with the reply to the idempotency key** | Chosen. It is in the edit's own log record, and the reply tables already survive checkpoints, expire and stay off the heap. |

Restarts in the property test exposed an older fault. Two marks by different sites counted as one if they showed the same
characters, which all emptied marks do. Deleting text that two people had formatted, and undoing that, lost a mark. They now
count as one only with equal keys and different devices.

Longer reach made two more wrong reversions likely. Undoing an insert deleted what others had since typed into the node, and
undoing a delete restored a node that someone else had restored and deleted again. Both now leave the node alone. Deleting
only the author's part of a subtree was rejected, because it would shift the cells of a table.

## Undo that deletes

The undo of a restore deleted the node again, whatever it held by then. Every redo of an insert or a section's split is a restore, so
Ctrl+Z, Ctrl+Y, Ctrl+Z bypassed the rule above and deleted a colleague's text. The undo of a join restored text that a colleague had deleted.

| Option | Verdict |
| --- | --- |
| Delete again with the old context, so that later edits are conflicts | Not built. The context must cover the author's own restore, and so all their moves; it would be no state that anyone had seen. |
| Hash the subtree at the restore | Not built. Every restore of a chapter would decode all its nodes. |
| **Keep the removed delete markers in the inverse** | Chosen. The node stays if it has an id of another device that they do not cover. |

`ConcurrentUndoPropertiesTest` requires that an undo hides only what its device has positioned, and that of a join, split or move nothing.

| Seed | Finding | Result |
| --- | --- | --- |
| 213 | The undo of a join also reverted its author's later deletion | Separate inverses |
| 42,592 | Characters that an undo restores keep their old ids, so no deletion counted them as unseen | Contexts and late edits include the ids of the copies |
| 56,595 | The device had itself moved an older node into the subtree | The undo of an insert keeps such a subtree. That of a restore does not, and the test allows it. |

The last rule was first applied to restores too. That broke one author's redo of a move and a deletion: the redone move has an id
that the old marker has not seen.

## Undoing a section's split

No generator had mixed structural edits with undo and redo. One that does, for a single author, failed in a quarter of its histories.
The undo of a split appended the children under new keys. The undo of an earlier move then took the node for moved by someone else,
and that of an earlier deletion restored it under the deleted second half, which reappeared as retained.

| Change, each on top of the last | Wrong trees | Needless conflicts | Histories |
| --- | --- | --- | --- |
| None | 5,039 | 166 | 20,000 |
| Map each key, old ones too, to one before the boundary (`UndoneSplits`) | 12 | 172 | 20,000 |
| Undo a redone split as a new one; put the boundary behind joined nodes | 0 | 22 | 40,000 |
| A child that is joined to its parent is no sibling | 1 | 5 | 60,000 |
| Recognize a move by its key's id; remove the join markers that a returning child passes | 0 | 0 | 100,000 |

Keys grow linearly with the undone splits of one section. With 20 children and always the same split, the first undo is an edit
of 212 bytes, the 10th of 4.8 KB and the 200th of 100 KB. Random and cycling positions gave 10 to 62 KB for the 200th.

Two options were rejected on paper. Removing the boundary contradicts the proofs. Storing a node's left sibling in the inverse
gives it a new key, whose order among the keys of nodes that are still deleted is arbitrary.

A redo returns the half to its old position, so after a newer split the children could pass that split's node. Of 3,000 histories of
splits and undos in any order, 74 changed the order of the paragraphs. Such a redo now does nothing. Testing that by the order of the
boundaries left 15, because an undo moves children across boundaries. Testing it by the order of the siblings left none of 10,000.

## Keys before the result

The page cannot predict an undo, so a key that followed Ctrl+Z at once acted on the old text: typing did not replace the
restored selection, and Backspace removed the wrong character. The random browser test had to wait after each undo.

A prediction from snapshots would fail for table commands and after others' edits, so input would have to wait in those cases
anyway. A synchronous request would order all input natively, but would hang the tab on a paused peer. Input is therefore kept
and run on the result. The browser's own action cannot be deferred, so caret and deletion keys are repeated with
`Selection.modify`. The wait ends if the peer is down or silent for 5 seconds, because kept input is neither shown nor stored.
