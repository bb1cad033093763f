# A step that its deleter moved survived the deletion of its section

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** a live paragraph, after its author moved it and deleted its section without seeing that a colleague had typed there on the same peer.
- **Cause.** The marker's context ended before the colleague's id, so the deleter's later move counted as unseen.
- **Fix.** [A context can have gaps](own-edit-covers-colleague-move.md).
- **Test.** `BaseStateTest.deletionCoversOwnMoveAfterAnotherAuthorTypedOnThePeer`.
