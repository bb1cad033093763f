# 50,000 histories of each tree workload

The first seed, 200,000,000, was chosen beforehand. No rule of the checker changed.

## Violations before the fixes

At `cb34a25e`, `structure` had none with either clock. `nesting` had the same five with each clock, all a changed order with no conflict:
200027282, 200031265, 200031545, 200037117 and 200038666. They belong to the [order detector](order-detector.md). No history lost, revived, doubled or fused a word.

## Fixed causes in older seeds

`UndoSeedsTest` has these seeds.

| Seed | Cause | Fix |
| --- | --- | --- |
| `structure` 21016881 | A concurrent insert revived an undone split of joined text, and the part outlived its deleted host. The deleter's copy of *another* boundary counted as having seen that split. | Only a copy of that boundary counts, so it is a `concurrent_join`. Releases of formats 2 and 3 keep the former rule. |
| `nesting` 20025420 | The deletion of a retained section was undone, and redone after the section had been restored. It then removed content that it had never covered. | That redo is skipped. |
| `nesting` 30029007 | A child's deletion was undone in a parent that only this child had retained. The undo took the parent's join for a later one, and moved the child to the host. | Only a join after the deletion moves the child. |
| `nesting` 60024293 | The undo of a join put its text beside the moved host, while the move was undone. It had removed the marker of that move. | The undo of a move marks its joined members, as a move does, so it is a `concurrent_join`. |

## Wrong guesses

- The redo's `PriorState` seemed to tell a retained section from a live one. It is captured before the undo, and so says "deleted" for both.
- The next version asked whether a seen move had *superseded* the earlier deletion. A concurrent move overrides one without superseding it, so an ordinary redo was skipped
  (`structure` 200038149). It now asks whether the earlier deletion covered each move and undo that the redone one had seen.

## After the fixes

With the order detector, the same seeds give no violation in `structure`, and only 200037117 in `nesting`, with each clock. It lists a `changed_order` that names other steps.

50,000 further live histories from 300,000,000 had two violations in each workload. None lists a conflict for the affected pair: `structure` 300044182 and `nesting` 300014099 and 300036201
change an order, and `structure` 300049945 revives content.

300014099 passes since. In 300049945, the redo of a split part's join undid the split, which a concurrent deletion's copy of the boundary overrode. `JoinConflicts` looked for the undo only in the part; it now also looks in the host.

## Remainder

`KnownTreeFaultsTest` has these seeds. The causes are read from the minimized histories, at `209cdde1` or earlier. All text stays shown in each.

| Seed | History | Reported | Recovery |
| --- | --- | --- | --- |
| `nesting` 200037117 | An outdent, an undone indent and a heading reorder two inserts and a step. | `changed_order`, which names only one of the inserts | A move |
| `structure` 21076228 | The undo of a join revives a part in a deleted section, and the redo leaves it. | `moved_while_deleted` | A deletion |
| `nesting` 21071997 | A redone outdent competes with a rejected move, and its undo changes nothing. | `changed_order` | A move |
| `nesting` 8233810 | An undone outdent retires a rejected move, so a concurrent indent applies instead of being rejected. | The conflicts of the surrounding moves | A move |

## The two silent seeds

**`nesting` 300036201 is fixed.** An outdent was undone into a deleted parent, and redone after a substep had been outdented into the same list.
That undo writes no crossing, as `findPath` needs a visible parent, so `hasArrivedInOrder` was false and the redo passed the substep.
`wouldReorder` now also applies if the author's last crossing still ends at the destination, and the redo is skipped.
3,000 live histories of each workload from 200,000,000 have no violation with it. The runs of 50,000 were not repeated.

The first fix of 300036201 also skipped the immediate redo of a move out of a retained parent (`structure` 64867). It now applies only once that parent is live.

**`structure` 300044182 lists a `changed_order`.** B and C split at one point, into the parts P and Q, and C inserts a step before Q. P is deleted, and A restores it without having seen Q.
Q inherits that target, so its key derives from P's and precedes the insert. The seen orders had the reversed pair, but the detector found no concurrent entry: A's is in P, which carries neither end.
B's undone restore of Q is not the cause. It only removes the `concurrent_split` that is otherwise listed.

| Option | Result |
| --- | --- |
| Also read the entries of the target's holder | Fixes the minimized history, but not the seed. There B restores P too, and that target takes effect for P alone. |
| The same, if the holder is still at the target's position | Fixes the seed. But moving or deleting the empty P closes the conflict: 12 of 28 scripted variants list no `changed_order`. |
| Recognize the inherited restore by Q's key, whose base is the derived key of an earlier part (chosen) | Fixes the seed and all 28 variants, and reads no other node. |
| Keep the order, by deriving Q's key from the family's base | Not built. It would change the tree that stored edits of earlier formats give. |

Only the listing changes, and formats 2 and 3 have no seen orders. `InheritedTargetOrderTest` has six variants.
5,000 live histories of each workload from 200,000,000 have no violation, and as many conflicts as before: 4,591 in `structure` and 10,149 in `nesting`. The runs of 50,000 were not repeated.
