# Two quick starts on a new laptop left a process that `keel stop` could not find

- **Found by:** an independent tester (a model).
- **Symptom:** Both served a join page, and `keel stop` ended only the later one.
- **Cause:** The join page took no lock, and `join.html` had the only record of the process id.
- **Fix:** The page holds the directory's lock. `start`, `stop`, `install` and `open` ask only `LockHolder` whether a peer runs. A peer locks as many bytes as its process id,
  so the id cannot be stale and needs no space on a full disk, as a second file would. `keel init` and `keel restore` now need `keel stop` first if a page waits in the directory.
- **Test:** `LaptopCommandsTest.directoryThatWaitsForAnInvitationHasOneProcess`.
