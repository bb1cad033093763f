# Steps changed their order without a conflict

- **Found by:** the intention checker (`nesting`).
- **Symptom:** Three or more concurrent restructurings reordered steps, and nothing was listed.
- **Cause:** Eight gaps. The section of an outdent was moved and then deleted (seeds 29222, 32948, 3001082), or was a part of its
  own parent (14666). An insert overrode the undo of a split (27929, 33427). Two equal joins counted twice (20135). Crossings of a
  position and of a boundary cancelled each other (7744). An overridden return cancelled a crossing (3008321). A child was left
  behind by an undone outdent (3010465). An undo took parts past content between them (3006219).
- **Fix:** The last undo is skipped. The others list `changed_order` or `concurrent_split`.
- **Test:** `IntentionTest.historiesThatOnceFailedPass`.
- **Cost and limits:** The rules for 7744, 3008321 and 3010465 list 0.9% more conflicts in 12,000 histories.

## Further causes

After those fixes, 46 of 130,000 fresh `nesting` histories and 10 of 130,000 `structure` histories failed (from seed 8000000).
`KnownTreeFaultsTest` has seeds for the rows below, and `SubstepTest` the plain cases.

| Cause | Fix |
| --- | --- |
| A join hid a substep that was inserted concurrently, and showed the step as deleted for a moved one. | The new child gives its parent a keep marker. |
| Joined text was split in another host than the one that had got a child. | The child records the end of the text before it (`TextEnds`). |
| Opposite crossings cancelled for content that had entered or left the node between them. | `CarriedContent` |
| An indent or join overrode the concurrent undo of a move. | The undo records its destination; that is a `concurrent_move` (`UndoneMoves`). |
| An outdent, split or join closed a conflict without choosing an order. | It keeps the displacement, or the losing target. |
| One user's undo of Enter, or two equal joins, reordered substeps. | They are placed by their former keys. |
| An undo returned a node into a joined paragraph, or past content into a deleted section. | The undo of a deletion puts the node into the host; the undo of a move is skipped. |
| A join restored a retained substep. | It repeats the deletion. |
| The part of a joined text got an ordinary key, or stayed in a deleted section. | Its key is anchored to the host; an unseen part is `edited_while_deleted`. |
| Two moves and their undos pruned a concurrent target, and a deletion that had not seen it applied (P6). | Every latest target of another site is kept. |
| An undone edit had pruned a keep marker. | Six are kept instead of two, and always one that overrides a join. |

**Costs:** One more entry for each undone move, for a paragraph that gets a child, and for a joined paragraph with children.
`nesting` lists about 7% more conflicts (1.94 and 2.08 for each history, on different seeds).

**Failed attempts:** Putting an explicitly restored node into the host broke the rule that a restore changes no parent.
Ordering a child's crossing by its id listed conflicts for one author across a restart; its carrier's
placement decides now. Pruning keep markers once for each edit fixed neither of its two seeds. A record of both neighbours at
every insert was rejected on paper: each insert would become a conflict candidate.

## A third search

From seed 10000000, 27 of 100,000 `nesting` histories and 6 of 100,000 `structure` histories failed. Ten were [a redo](redo-overrides-later-move.md).
Three were a fault of the checker: it exempted a step that was moved in its section and then outdented, but not a substep that a colleague had added to it.

| Cause | Fix |
| --- | --- |
| The undo of a join put the text after a concurrent insert. A restore left it behind its moved host. | Its key is adjacent to the host. The restore is a `concurrent_join`. |
| The undo of a move left a concurrent insert, or an indented part, behind. | `concurrent_split` |
| An indent or outdent left a part that was concurrently split off and deleted. | `changed_order` on that part |
| An outdent closed a displacement whose cause was deleted at the time, or dropped its ancestor's context. | It keeps both. |
| Content left a node after an undo, whose placement is older than the crossing. | `CarriedContent` also compares the crossings' ids. |
| A part of joined text outlived the deletion of an ancestor, or missed a move. | `concurrent_join` |
| An overridden join returned after its host was moved. | The move writes a keep marker. |
| An edit and its undo renewed a boundary copy, or pruned a target or a colleague's join. | They leave those; two more targets of other sites are kept. |

**Failed attempts:** Requiring a boundary copy of an ancestor's deletion, and treating every keep marker of an undone move as an insert, each listed
conflicts in one author's history. Writing the keep marker again at the redo of an insert did not fix seed 11149627, whose successor is joined by then.
Not retiring a rejected move fixed its redo, but not the undo of that redo (21071997).
Pinning every column when cells are merged kept an empty column (`tables` 20000950), but the pins outlive an undo, and several times as many histories failed.

**Open:** The expected failures of `KnownTreeFaultsTest`. No fix was built for those that the attempts do not name.
