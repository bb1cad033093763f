# A part of a split lacked a hull mark, with no conflict

- **Found by:** the intention checker, in about 1 of 2,500 histories of `conditions`.
- **Cause:** A mark was compared with concurrent parts only on the node that held it, while that was visible and had that mark.

| Case | Fix | Test in `ConditionTest` |
| --- | --- | --- |
| The marked section is split and marked again. | The second mark first gives a scope to each part that has copied the first. | `concurrentPartOfASplitOffMarkIsListed` |
| The splitter deletes the first part. | A deleted node lists that conflict too. | `partThatLacksTheMarkOfItsDeletedSourceIsListed` |
| A split is redone after its content was marked in another part. | The redo copies what has changed since the undo. | `redoneSplitKeepsALaterMarkOfItsContent` |
| A step is inserted under a mark, which one author reverts while another splits the step off (seed 8633). | The step is also compared with the changes of the node from which its ancestor was split. | `insertIsListedIfOneAuthorRemovesItsMarkAndAnotherSplitsItOff` |
| A mark of one part is changed and that undone, during the undo of the split (seed 91023415). | A restored mark keeps the split if the next part has another one. | `splitStaysIfAnUndoRestoresTheMarkOfOnePartDuringItsUndo` |
| A joined paragraph is marked, separated and joined again, while a colleague splits its second text (seed 92004061). | The copy of the mark gets a scope. Without the second join, both paragraphs now list that part. | `concurrentPartOfATextThatWasMarkedWhileJoinedIsListed` |

- **Cost:** One entry for each such part when a split node is marked again.
- **The checker was wrong once** (seed 91002269): a mark is reverted while the split that had copied it is undone. That revert [now reaches the part](undo-of-mark-misses-later-part.md).
