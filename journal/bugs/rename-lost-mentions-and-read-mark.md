# A rename lost a person's mentions and read mark

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After a rename, threads that mention the former name left "That concern me", and every change that the person had read was unread again.
- **Cause:** Both were looked up by the present name.
- **Fix:** Both also use the former names. A mark is written under the present one, so two people who once shared a name do not go on sharing it.
- **Test:** `CommentsApiTest.renameKeepsMentionsAndTheReadMark`.
