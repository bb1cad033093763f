# Replaced shared graphic changes both

Found by an independent tester of the clients (a model). In an archive, replacing one S1000D graphic changed another
with the same entity.

**Cause.** Both kept the entity.

**Fix.** An entity stands for one picture, and another picture gets its own.

**Test.** `SourceScopeTest.replacedGraphicLeavesTheEntityThatItShared`.
