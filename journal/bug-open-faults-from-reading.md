# Open faults that were first suspected from the code or the docs

Developers (models) noted these while fixing others. Each is reproduced by a test that is expected to fail and names
the cause. No fix was built.

| Tests | A fix needs |
| --- | --- |
| `TextPruningTest.numberThatTwo…` | More of a text's past than its record keeps |
| `StorageFaultTest.interruptedDeletion…` | A table command as one edit |
| `ChangeListingApiTest.pagesOfAComparison…`, `ReviewApiTest.groupCursorSkipsNoMember…` | Cursors that identify the listed items |
| `ReviewPropertiesTest.historyGivesTheEarlierTextOfEachNode` | A diagnosis |

Not reproduced: 17,658 resolutions after a split and a move doubled no character, and up to 20 undone moves of one node overrode
no concurrent deletion.
