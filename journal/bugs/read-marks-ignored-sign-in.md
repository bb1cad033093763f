# Read marks ignored the sign-in

- **Found by:** an independent tester (a model).
- **Symptom:** A colleague or a signed-out client cleared a person's unread changes, and `keel changes` listed one's own edits as those of others.
- **Cause:** The reader came only from the request, and the command defaulted to the login name.
- **Fix:** A sign-in decides whose mark is set, a person's name needs one, and the command defaults to the signed-in person.
- **Test:** `ApprovalDecisionsApiTest.readMarkOfAPersonNeedsTheirSignIn`.
