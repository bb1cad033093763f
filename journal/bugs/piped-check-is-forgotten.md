# After `keel check | head`, a release included unchecked edits

- **Found by:** an independent tester of the operator's tools (a model).
- **Cause:** The checked version was saved after the last line of output, which a closed pipe prevents.
- **Fix:** It is saved before the first.
- **Test:** `PeopleCommandsTest` now releases after a check whose output cannot be written.
