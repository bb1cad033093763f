# An error message printed an invitation

- **Found by:** an independent tester of the guards (a model).
- **Symptom:** `--join-file INVITATION` failed with the whole invitation as the name of the missing file. A stray argument and
  `--token-file TOKEN` did the same.
- **Cause:** Messages quote file names and arguments.
- **Fix:** `Failures` removes invitations and administrator keys from each message, and `--token-file` does not quote a name that
  looks like a token.
- **Test:** `ArgumentsTest.secretInPlaceOfAFileNameIsNotPrinted`.
- **Later find:** An independent operator tester (a model) found that a wrapped invitation was still printed. A pattern that needed 30 adjacent characters
  still missed narrow columns, and hid long file names. It now spans any white space and needs five capital letters (`fileNameThatStartsLikeAnInvitationIsPrinted`).
