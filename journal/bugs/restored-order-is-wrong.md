# "Restore the order", or an undo, gave an order that nobody saw

- **Found by:** an independent tester of the merge rules (a model), and a developer (a model) with random Enter, Backspace, inserts, deletions and undos.
- **Symptom:** Substeps changed their order, and no conflict remained. Often the merge had been right until a needless `changed_order` was resolved.

| Cause | Fix |
| --- | --- |
| A new first child got a key before a child that was joined to the parent. The undo of the join then passed it. | The undo moves the separated child first. |
| The split of a joined text applied to all children of its host. | Not if the text was a child, or if the child's author had not seen the join. |
| A split did not know joined children, and its redo knew deleted ones. | It knows exactly those that its author sees. |
| A part did not inherit what the mover of its node had seen. A child was displaced by a split of text that already followed it, or by a sibling before it. | None of them is listed. |
| A resolution moved a run to one index, past siblings that the splitter had left, or only into the first of several parts. | Each node goes beside its former siblings in the last part, and those siblings come along. |
| Parts of a parent's text and of a joined child's were ordered by keys of different texts. | The parent's come first. |

- **Test:** `RestoredOrderTest`. The remaining wrong restorations [are refused](../order-detector.md#restoring-an-order).
- **Open:** The undo still passes a child that is inserted concurrently (expected to fail). Keys that follow joined children (`ChildKeys` in `8f0f3a53`) fixed that.
  They were withdrawn because the differential test then reaches [an older difference from the proof](resumed-join-differs-from-proof.md); restore them once that is settled.
