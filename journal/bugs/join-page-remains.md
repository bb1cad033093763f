# `join.html` outlasted a waiting `keel serve`

- **Found by:** an independent tester of field use (a model).
- **Symptom:** After Ctrl-C, `keel restore` refused the directory as not empty.
- **Cause:** Only `JoinPage.close` deleted the file, and a signal does not reach it.
- **Fix:** The file is deleted on exit.
- **Test:** `ServeCommandTest.directoryWithoutManualWaitsForAnInvitation`.
- **Cost and limits:** It still remains after SIGKILL.
