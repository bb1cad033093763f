# Withdrawals: what a delayed request knows of an undo

## Problem

A request with `base.version` is written as if it were concurrent with all later edits. It finds the state that its author saw by
ignoring the entries that the base lacks. An undo, however, removes entries, so that an edit and its undo change no concurrent result.
An independent tester (a model) showed two silent losses and two wrong results that followed from that.

## Options

| Option | Why not |
| --- | --- |
| Build the edit on a past state from the history | Each structural edit of the editor has a base, so each would read the archive. Not built. |
| Remember recent removals in the process | A base also holds after a restart. Not built. |
| Treat each unseen undo marker as a move into the subtree | It stops one loss, but lists a conflict after each move that was undone at once, and tells nothing about splits and positions. Not built. |
| The undo leaves a record of the removed entry | Chosen. |

`Entry.Withdrawal` has the kind, id, timestamp and position of a removed target, delete marker or boundary. No merge rule reads it, so the
Lean model needs no change. A node keeps the 8 with the highest timestamps, as a series of undos removes the latest entry first.
If all 8 are unseen, or an undo of an earlier format left none, a deletion keeps the node with a conflict.

## Results

A seeded test makes one insert, move or deletion twice, offline and delayed, against a colleague's edits, of which 70% are undos and redos.
In 12,000 histories no delayed request lost a word that the offline edit keeps. They still differ in these ways:

- Two nodes that different authors put into one gap can have the other order.
- An insert into a section whose split has been undone splits it off again.
- A move into its own subtree is refused, where the offline edit lists a conflict.
- Next to an unseen join, the two routes can list different conflicts and keep different paragraphs.
- In 77 histories only the offline edit listed a conflict, while the trees were equal.

## Wrong guess

The delete marker first named only the returned nodes. A marker that names any node must name all, since a joined paragraph that it
does not name counts as unseen; that gave false `edited_while_deleted` conflicts.

## Cost

A new kind of entry in format 5, one for each entry that an undo removes. A delayed deletion whose subtree has an unseen change reads that subtree once more.
