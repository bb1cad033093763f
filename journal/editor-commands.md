# What a command acts on

## Problem

In Chromium, 8 of 15 ordinary tasks gave a wrong result while all 74 browser tests passed. The random browser test compared the
page with the export, so a command that deleted the wrong chapter on both passed. We wrote one test for each reported fault
with its fix. All 34 of them, with those of [editor-failures.md](editor-failures.md), fail on the first release.

## Causes and choices

| Cause | Options | Choice |
| --- | --- | --- |
| The outline fell back to the row at the selection's old index. | Select the collapsed ancestor, as file managers do; act on the hidden row; refuse. | Refuse and show the row. With the first option, Delete removes a chapter when the user chose a section. With the second, it deletes a section whose move the user has not seen. |
| The title input was a child of its row, and got the focus after a read. | Buffer and replay keys; one input outside the rows. | One input, focused in the key's own event. Replay cannot reproduce an input method's composition. |
| Deleting compared node objects, which its own first change replaces. | Compare ids there; compute what a selection covers once. | `SelectionExtent`. Copying had a second walk that disagreed with the first, so a cut could leave an image and also copy it. |
| Cells were selected and pasted in reading order. | Grow a rectangle over merged cells, as `prosemirror-tables` does; leave out those that cross its edge. | Leave them out. A note row across the table would otherwise widen every column selection to the whole table. |
| Cut and paste made new nodes. | Rewrite each reference; move the deleted nodes. | Move. A rewrite needs a scan of the manual, and misses references that are added offline. |
| A span runs from its first to its last column, so a column that moved between them joined it. | See below. | A move passes a merged cell whole, or is refused. |

## Wrong guesses

- We first let any column move inside a merged cell, and gave the cell its new first column. `TableTest`'s random histories
  failed at seed 129 with a value under another column. The first column now cannot move alone.
- A paste at first moved the children out of a cut step whose type had to change. After undo and redo, the deleted step was
  shown again beside its copy, in 3 of 9 seeds. Such a step is now copied whole.
- Typing over a selection that a colleague had rearranged was refused like a delete, which dropped the key. It now goes before the selection.
- The model test set selections directly, so it missed that the browser's Shift+Down leaves a cell to the right, and that Tab left
  the caret behind the old value: typing 55 gave 5055. Trying the keys found both.

## The model test

`web/tests/commands` states each command a second time, on a plain tree. The first 1,000 commands found two errors in the model
and none in the editor, probably because both had one author. The property that found faults needs no model: a cut that is pasted
back leaves the text in its order.

| Change, each on top of the last | Failing seeds, of 9 with 500 commands each |
| --- | --- |
| None | 9; four within 25 commands |
| A cut leaves the caret at the depth of its first block | 9; the median at command 149 |
| Unselected slots of a copied row overwrite nothing | 9; at 205 |
| A converted step is copied whole; the test renders the caret's empty line, as the editor does | 2 |

Three kinds of selection are left out of that property, because another rule decides their paste: the rest of a title becomes a
heading, cells start at their top left corner, and pasted steps follow all children of the caret's step. The last two seeds were of these kinds.

## Restoring a version

A restore replaced the node's whole text, but splits and joins move text between nodes. A version now records its key ranges, and
the restore divides it among today's owners. For a part that was split off and then edited, we considered leaving it, joining it
with its edits, and joining it as it was. Only the last gives the text that the user clicked on. A part that someone has moved stays where it is.
