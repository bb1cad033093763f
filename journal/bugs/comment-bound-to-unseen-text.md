# A comment was bound to text that its writer never saw, or was refused

- **Found by:** an independent tester (a model).
- **Symptom:** A proposal for one bolt's torque changed another's. Typing before the quote made a comment fail.
- **Cause:** The offset was read in the text that the node had when the request arrived.
- **Fix:** The request names its `revision`, whose character keys anchor the thread. A replacement for an outdated text is not applicable.
- **Test:** `CommentsApiTest.commentIsSavedOnTheWordsThatItsWriterSaw`.
