# DITA keyscope takes other value

Found by an independent tester of the clients (a model). A 440 V crane printed the 24 V of another key scope.

**Cause.** `keyscope` was ignored.

**Fix.** `SourceScope` has the key scope, and a topic is imported once for each scope that prints it. Only the first
name of a scope is resolved; another reads as missing.

**Test.** `SourceScopeTest.eachKeyScopeHasItsOwnValues`.
