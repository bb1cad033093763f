# Search missed a warning where it was reused

- **Found by** an independent tester of the editor (a model).
- **Showed as** one hit in the library, and none in the procedures that print the warning.
- **Cause.** The presentation of a content reference names its source, but has no text.
- **Fix.** `ManualSearch` adds the reused content, in the key scope of the reference.
- **Test.** `PrintedTextApiTest.searchFindsAWarningWhereItIsReused`.
- **Cost and limits.** The index of generated texts holds a copy for each reference.
