# Undo across splits and restarts

## Problem

A randomized browser test on an imported S1000D module undid all its steps and compared the export with the original. A
typed character had stayed, and an inline object had lost its markup. Both histories held a split that had been undone.

A boundary is never removed, so undoing a split copies the tail back. The undo of an earlier edit must then act on the copy.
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

**The remaining failures are real.** In them, restored text returns at a wrong position within its paragraph. Each one that we read
has several undone splits of that paragraph. No character or mark was lost or doubled in 100,000 histories. The likely cause is
that a restored run is copied straight into the live member, so the joined members in between do not know its order.

Removing the boundary instead would make all of this unnecessary. It was not tried, because the merge rules and their proof
assume that boundaries stay.

## Table commands

Undoing a command also undid the pins that it had written, although a later column deletion relied on them. The values of
every original row then moved one column to the left. Pins are now edits of their own that nothing undoes.

## After a restart

The peer's inverses are in memory. Two ways to keep undo were considered, and neither was built.

- The browser knows the identities of what it typed, so it could remove that. But it could restore deleted text only as new
  characters, and two people who undo one deletion would get it twice.
- The peer could derive inverses from the log. A checkpoint from another peer replaces the state that they need.

The editor undoes the steps since the restart, and then says that undo ends there and drops the older steps.
