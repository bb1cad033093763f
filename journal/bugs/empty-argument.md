# An empty argument selected a default

- **Found by:** an independent tester of the operator's tools (a model), as a lead; then reproduced on real processes.
- **Symptom:** `keel changes --mark-read ''` marked unseen changes as read. `--data ''` and `--to ''` used the working directory.
- **Cause:** An omitted token was represented by the empty string, and Java resolves an empty path to the working directory.
- **Fix:** An empty token or path is refused. Empty nodes, edits, releases and times were refused already. An empty `--by` or `--reader`
  names the author without a name, and an empty `--cursor` the first page.
- **Test:** `ArgumentsTest.emptyReadTokenMarksNothingAsRead` and `emptyPathIsNotTheWorkingDirectory`.
