# The cursors of three listings skipped items

- **Found by:** an independent API tester (a model).
- **Symptom:** A move or a resolution between two pages hid changes or conflicts. A tester of the clients also got 2,000 deletions
  for `limit=10`.
- **Cause:** The cursors were positions in a list that was rebuilt for each page.
- **Fix:** Conflict groups use a sort key. Document order has no stable key, so the cursors of `/comparison` and `/changes` name
  their state, which `ListingCache` retains. A comparison's cursor can point into a run of deletions.
- **Test:** `ChangeListingApiTest.pagesSkipNothingAfterAMove` and `deletionsRespectTheLimitOfAComparison`;
  `ReviewApiTest.groupCursorSkipsNothingAfterResolutionsAndHistoriesHaveBothTitles`.
- **Cost and remainder:** Each of the two routes retains up to 16 states for 10 minutes. After that, a comparison of a changed
  manual gets 409 `stale_cursor`, and `/changes` starts again.
