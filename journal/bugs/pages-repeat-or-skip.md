# Paging repeated a split in a comparison, and skipped conflicts of a large cause

- **Found by:** developers (models), by reading.
- **Cause:** Each page of a comparison was a new walk, and a split is found from both its nodes. A cursor of `/conflicts/groups`
  named only a group's first member, so closing one of 1,001 conflicts moved the last into a group that was already listed.
- **Fix:** A comparison's cursor is an index into one walk, which the peer retains or repeats. A group cursor also names the last member.
- **Test:** `ChangeListingApiTest.pagesOfAComparisonListASplitOnce`, `ReviewApiTest.groupCursorSkipsNoMemberOfALargeCause`.
- **Cost:** `keel compare --cursor` on a stopped peer walks from the start.
