# Changes omitted an undone split, or quoted hidden text as the earlier text

- **Found by** `ReviewPropertiesTest` at volume: 76 of 40,000 histories failed.
- **Showed as** a paragraph that left or entered the manual without an item, and as an earlier text with a paragraph whose section
  had been deleted at the mark. Text that was restored and then joined could thus be no change at all.
- **Cause.** The replay took ancestors and parts from the present tree, in which an undone deletion, move or split leaves no trace.
  The edit that removes such an entry names only the node that held it.
- **Fix.** `PastTree` gives the tree at the mark, by putting back the entries that unread edits removed. It decides what was hidden,
  and which parts have lost a boundary or an inherited entry. `StoredSteps` replays all nodes that splits and joins have ever connected.
  `ChangeFinder` names a child that a retained parent has gained or lost, and the origin of a new part that is hidden again.
- **Test.** `ReviewPropertiesTest`: `earlierTextOmits…`, `unreadChangesCoverAPartThat…`, `unreadChangesCoverIndirectEffectsOfUndos`.
  `ChangeListingApiTest`: `splitThatIsRevertedWithAnotherEditIsListed`, `earlierTextOmitsAParagraphOfASectionThatWasDeleted`.
- **Cost.** A listing also reads the edits of the ancestors. For 10,000 changed nodes of 400,000, a first listing took 0.6 to 1.0 s
  against 0.4 to 0.8 s (three workloads, one run each, on a busy machine). With a history gap, a node is also `unknown` if the gap affects a later
  part, or an entry that an ancestor has lost since the mark. The test of gaps therefore now takes every node, and requires the exact
  changes or `unknown`.
