# Undone typing was listed as an edit of a deleted node

- **Found by** an independent tester of merges (a model).
- **Showed as** a needless `edited_while_deleted` conflict.
- **Cause.** An undo restores characters as a new copy, which no deleter has seen.
- **Fix.** A copy is no late edit if the tombstones show that the deleters saw the characters, and not their removal. A release of format 2 keeps its conflicts.
- **Test.** `UndoneTypingTest.undoneReplacementIsNoEditOfADeletedNode`.
- **Limits.** It is still listed for text that was split off or joined. A marker does not say which tombstones of a part's family its author saw; that has an expected failure.
