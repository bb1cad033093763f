# Faults that were first suspected from the code or the docs

Developers (models) noted these while fixing others, and reproduced each with a test. The linked notes have their present state.

| Tests | Note |
| --- | --- |
| `TextPruningTest.numberThatTwo…` | [Unknown text](unknown-text-is-typed.md) |
| `StorageFaultTest.interruptedDeletion…` | Fixed: [a table command is one edit](table-command-not-atomic.md) |
| `ChangeListingApiTest.pagesOfAComparison…`, `ReviewApiTest.groupCursorSkipsNoMember…` | Fixed: [pages of listings](pages-repeat-or-skip.md) |
| `ReviewPropertiesTest.historyGivesTheEarlierTextOfEachNode` | Fixed: [the state at a read mark](unread-retained-nodes.md) |

Not reproduced: 17,658 resolutions after a split and a move doubled no character, and up to 20 undone moves of one node overrode
no concurrent deletion.
