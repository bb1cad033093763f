# A delayed deletion took what another author had moved on the same peer

- **Found by** an independent tester of merges (a model).
- **Showed as** a moved section in the memory area, with no conflict.
- **Cause.** A client added its own saved edits to `base.version`, where an id covers all earlier ones of its site.
- **Fix.** Own edits are listed as `+ID`, and cover no id of another author. A delete marker's context ends before the first unseen id in its subtree.
- **Test.** `BaseStateTest.ownEditCoversNoMoveOfAnotherAuthorOnThePeer`.
- **Cost and limits.** In that race, the deleter's own later edits in the subtree count as concurrent too. The peer knows the authors of ids only until it restarts;
  `ownEditCoversNoMoveOfAnotherAuthorAfterARestart` is expected to fail.
