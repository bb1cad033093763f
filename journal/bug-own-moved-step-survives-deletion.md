# A step that its deleter moved survives the deletion of its section (open)

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** a live paragraph, after its author moved it and deleted its section without seeing that a colleague had typed there on the same peer.
- **Cause.** `BaseVersion.readSeenSubtree` ends the site's context before the colleague's id, so the deleter's later move counts as unseen.
- **Fix.** None attempted. A delete marker's context is a prefix of each site, and cannot omit one id.
  The [change that caused it](bug-own-edit-covers-colleague-move.md) stays: without it, a colleague's unseen content is deleted with no conflict.
  Here nothing is lost, and the paragraph is listed as `moved_while_deleted`.
- **Test.** `BaseStateTest.deletionCoversOwnMoveAfterAnotherAuthorTypedOnThePeer` is expected to fail.
