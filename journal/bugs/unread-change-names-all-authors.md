# An unread change named every author of its node

- **Found by:** an independent tester of the outline (a model).
- **Symptom:** A edited a paragraph and B deleted it. A third reader saw "deleted", by "A and B".
- **Cause:** Authors were collected by node.
- **Fix:** They are collected with the kinds of change that their edits can cause.
- **Test:** `ChangeListingApiTest.deletionNamesOnlyItsOwnAuthor`.
