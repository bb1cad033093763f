# Concurrent removals of a mark cancelled each other

- **Found by** an independent tester of merges (a model).
- **Showed as** a wholly italic sentence after two authors had each removed a part, and a mark that both of its authors had undone.
- **Cause.** Each remainder was a new mark, which covered what the other author removed. Both undos removed the same entry.
- **Fix.** A removal leaves an erasure, which the merge applies to the equal marks that its author did not see. An undo prefers its own
  entry.
- **Test.** `TextMarkTest`.
- **Cost.** A text keeps up to 64 erasures.
