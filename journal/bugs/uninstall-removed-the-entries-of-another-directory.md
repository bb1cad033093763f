# `keel uninstall` removed the entries of another directory with the same last name

- **Found by:** an independent tester (a model).
- **Symptom:** After a move to another disk, the manual in use no longer started at logon.
- **Cause:** The entries are named after the directory's last name, and their content was not read.
- **Fix:** `uninstall` keeps entries that name another directory, and `install` says when it replaces them.
- **Test:** `LaptopCommandsTest.uninstallKeepsTheEntriesOfAnotherDirectoryWithTheSameName` and `DesktopTest`. The Windows variant has never run.
