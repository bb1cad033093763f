# A false notice after the undo of queued formatting (open)

The known issue has no recorded steps. These attempts on 0.3.0, with `POST /edits` held or failing in the browser, did not reproduce it:

| Sequences | Notices |
| --- | --- |
| 26 chosen ones of bold, italic, typing, Enter, undo and redo | 0 |
| 90 random ones of one user | 0 |
| 28 of a format on one digit and its undo, 24 of them with another author's change of the paragraph | 0 |
| 70 random ones with another author's changes, 14 of them with a restart | 4, all with typing and another author's edit in the same paragraph |
