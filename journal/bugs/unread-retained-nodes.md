# Changes omitted that a deleted section was shown again, or no longer

- **Found by** `ReviewPropertiesTest`, which then excluded the 1 history in 10 that has a retained node.
- **Cause:** The state at a read mark is a replay of single nodes. It lacks the descendants that retain a node and the ancestors that delete it.
  A part that only inherits a move or deletion was no candidate either.
- **Fix:** A mark stores the retained nodes (`read-marks` format 3). The replay takes deletions by ancestors from the present tree.
  Rebuilding the whole state at each mark was rejected, as it replays the whole history.
- **Test:** `ReviewPropertiesTest` without its exclusions, and `ChangeListingApiTest.retainedSectionThatLosesItsLastChildIsListedAsDeleted`.
- **Cost:** A mark and a token grow with the retained nodes. A migrated mark assumes those of the moment of the upgrade.
- **Later:** [The present tree did not suffice](unread-changes-lack-past-tree.md) after an undo.
