# Undone typing was listed as an edit of a deleted node

- **Found by** an independent tester of merges (a model).
- **Showed as** a needless `edited_while_deleted` conflict.
- **Cause.** An undo restores characters as a new copy, which no deleter has seen.
- **Fix.** A copy is no late edit if the tombstones show that the deleters saw the characters, and not their removal. A release of format 2 keeps its conflicts.
- **Test.** `UndoneTypingTest.undoneReplacementIsNoEditOfADeletedNode`.
- **Later.** A marker now also covers the tombstones of a part's family (`undoneReplacementIsNoEditOfADeletedPart`). One of 0.2.0 does not, so the undo of a removal that
  its author saw in a part may go unlisted. The rule also applies to joined text (`JoinTest.undoneReplacementInJoinedTextIsNoEditOfADeletedNode`).
