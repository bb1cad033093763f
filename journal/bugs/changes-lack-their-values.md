# Changes of rows and of deleted content lacked their values

- **Found by:** an independent tester (a model).
- **Symptom:** A deleted row read "Untitled row", an added one had only its first cell, and a changed cell had no row or column. A revert's preview counted 3 items and listed 1.
- **Cause:** A change was described by its node's title, and two states were not compared in what both had deleted.
- **Fix:** A change has the `content` of a subtree and the position of a cell. A preview lists its changes of deleted text.
- **Test:** `ChangeDescriptionApiTest`.
- **Open:** The revert of text in a section that its author saw deleted still lists `edited_while_deleted`.
