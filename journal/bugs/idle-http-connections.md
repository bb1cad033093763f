# Idle HTTP connections used up the file descriptors

- **Found by:** an independent tester of the guards (a model).
- **Symptom:** With 1,124 connections that sent nothing, under a limit of 1,024 files, the peer exited.
- **Cause:** The server accepted any number of connections without a token.
- **Fix:** Above 256 of them it stops accepting, and closes the oldest once that is 2 s old. Evicting at once was rejected,
  because a burst of honest clients would close each other.
- **Test:** `HttpProtocolTest.idleConnectionsWithoutATokenAreEvicted`.
- **Cost and limits:** During such a flood a new connection waits 2 s for each 256 ahead of it.
