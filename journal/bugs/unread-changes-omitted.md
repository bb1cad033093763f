# Unread changes were omitted, or marked as read unseen

- **Found by:** an independent API tester and a field tester (models).
- **Symptom:** A table had no changes. A warning that was deleted with a new parent was not listed. Marking one chapter as read
  marked all.
- **Cause:** The filter selected sections, not nodes. The warning was replaced by a root that the reader never saw. A token was a
  whole version.
- **Fix:** The filter selects nodes. A node that was moved into a deleted subtree is reported itself. The token of a listing that
  omits changes is refused, as is `--mark-read` with `--node`.
- **Test:** `ChangeListingApiTest.deletionInANewParentIsUnread` and `listingOfAParagraphHasItsChangeAndMarksNoOtherAsRead`.
