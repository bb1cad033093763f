# The checkers passed planted bugs

- **Found by:** an independent reviewer (a model), who planted five bugs and read the simulator.
- **Cause:** Each rule took part of its expectation from the product, or counted a refusal without judging it.

| Planted bug | Why it passed | Rule now |
| --- | --- | --- |
| `ignored-restore` | Any earlier delete explained a deleted node. | A delete that a restore has seen explains nothing about its node. |
| `unavailable-release` | Refusals were only counted. | The issuer must export a release. Other peers are retried for 90 s after the last heal. |
| `refused-undo` | Refusals were only counted. | A refusal is a violation. |
| `destructive-undo` | Whatever an undo hid was excused. | `UndoRules`: it deletes or rewrites only what the undone action concerned. |
| `wrong-row-deleted` | A deletion could remove any value. | The row and column ids after each local command are predicted. |
| `deleted-parent` | The simulator let any local removal excuse P6. | `LocalEditChecker`: an operation removes only what it names. |

- **Also:** The simulator accepted any repair note for lost edits; the note must now admit a loss. The fault checker typed only
  ASCII; its tokens now have other scripts, a combining mark and emoji.
- **Test:** `bin/keel-plant-bugs` with those names; `HistoryCheckerTest`, `PublishingRulesTest` and `TokensTest`. The two undo
  patches act only when an undo skips a node, which is rarer than the reviewer's trigger of any later undo.
- **First drafts that raised false alarms:** Deleting the part of an undone split splits it off again, and so removes nodes that were
  not below it (2 of 1,500 seeds). A retained row vanishes with its last entry, a moved column passes a whole merged cell, and a
  resolution can split a paragraph.
- **Found with the new rules:** [unmerging dropped an empty column](unmerge-drops-empty-column.md).
- **Remaining gaps:** After any replaced disk, peers other than the issuer may lack a release's history. Nodes that a split or join
  relates count as one in both undo rules. The index of a moved column is predicted only in tables without column spans.
- **Cost:** The last audit takes up to 90 s longer if a peer keeps refusing a release.
- **Review of changed tests** (by a model that had not written them): `RepairOnProcessTest` again compares the whole export,
  `queue.spec.ts` again checks the typed text, and `BaseStateTest` again covers a repeated run. The case that
  `TableRules` exempted is [now a conflict](undone-cell-value-stays-in-tree.md).
