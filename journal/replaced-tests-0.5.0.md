# Review of the tests that 0.5.0 replaced

By an independent reviewer (a model), who read the changes and ran nothing. Rows marked † are the verdicts of two other independent testers (models).
Rows marked ‡ were rewritten by the model that then tightened and ran those tests.

A wrong test must be replaced by one as strict. Most of the browser tests below changed with [bursts of typing](typing-bursts.md).
Their replacements check more strictly that words are whole, but most at first did not check where the words are. The design accepts more conflicts
between concurrent typists. The table says which assertions are restored.

| Tests | Verdict | Reason, or what is no longer asserted |
| --- | --- | --- |
| `typing-in-conflict`: 14 of 15 cases, now a table of key sequences ‡ | **Weaker in 8 sequences** | Of 21 sequences, 13 assert the exact paragraphs and the exact sides or their absence, for both orders of site ids. Four more do, but ignore a space that the merge puts at the start of a paragraph. Four still compare only sets of words. One has an older conflict (next row). In "a correction crosses an Enter", the conflict appears or not between runs with one order of site ids, for an unknown reason. Two results look wrong: "48000  M8 12 50 bar" and "480  M8 x 50 bar" have two spaces, and two values at one point without a conflict. The skipped undo on a shown side, and the prepended word after the user's own keys elsewhere, are restored. |
| `two-typists`: 12 deleted cases, now 4 sequences of that table ‡ | **Weaker** | Three assert each line's paragraph, their order and the absence of a conflict, but ignore that leading space (" Use 125 Nm"). The one with an older conflict compares only sets of words, and its sides look wrong: the hidden one is "Use Open the A and wait", with only the first word of the new line, and one run listed four sides instead of two. The lines that start 2 or 4 keys later have no counterpart. |
| `two-typists`: 3 changed cases | **Slightly weaker** | Two ignore white space around a line, and the one with an exponent ignores the order of paragraphs. |
| `text-conflicts`: 4 cases, now in `typing-bursts` ‡ | **Weaker** | Restored: the shown side after a restart, and two words before a sentence with a digit, without pauses. With 5 s between the keys, that case showed only "Wait. Torque to 50 Nm now" (one run; its sides were not read), where 0.4.0 showed both words. It has no test. The four no longer run in Firefox. |
| The `two-typists.ts` fixture, and its users in `two-typists-undo` and `junctions` | **Slightly weaker** | The expected texts stay, but pages are compared after each text, not each key, and without empty paragraphs. They must now also equal the export. In three overtyping cases, a held request no longer waits for the colleague's edit to arrive. |
| `random-typists` | Stricter, but less reproducible | It also checks the words of sides, has no expected failures, and adds corrections and two tabs of one peer. Convergence is asserted only at the end, so an old seed need not repeat its merges. |
| `known-typing-faults`, `typing-at-split` | Stricter | Similar keys are in the table, which allows no fragment. The expected failure is gone. Their key-by-key merges are obsolete. |
| The space at a join (`beside-typist`, `junctions`), two typing-error cases of `junctions`, the refused undo of an Enter | Obsolete | Their mechanisms were removed. A join after a colleague's finished word now expects "Stop.Wait.". |
| `undo` with a stopped peer, `caret`, Firefox's exclusions | Stricter | The undo must show at once and survive a restart. Firefox runs the caret tests that it skipped. |
| `imported-blocks`, `together`, `random-commands`, `random-user`, the undo of an Enter in a deleted paragraph | As strict | The same results, with adapted keys, selectors or waits. |
| `PeopleDisputesApiTest.spareKeyCannotCancelItsSibling` | As strict | The assertions are the same. The fixture derives the idempotency key from the body, so the second request needs another body. |
| `ReleasedDataUpgradeTest` | Stricter | It adds format 4. The data, expectations and hashes of formats 2 and 3 are unchanged, but for the version prefix. Format 4's hash records this build's result, not that of 0.4.0. It changed once before the release, for [a new conflict](bugs/live-values-both-appear.md). |
| The intention checker | Stricter | No rule was relaxed. It has a new workload of conditions, whose isolated undo omits reverts. |
| The simulator and `HistoryChecker` | Stricter | No rule was relaxed. Three seeds are no longer expected to fail, and a run without a final export fails. |
| `RevocationTest` † | Stricter | |
| `SimulationTest.fiveJoinersInTwoSitesFinishInTime` † | Same assertion | Its schedule changed. `SitesTest` covers the cause. |
| `LogMirrorTest` † | As strict, once tightened | A further reader (a model) confirmed that the deleted test's set-up is now impossible: a received edit is refused unless the mirror has room. Its other assertions, a refused save after a rotation and a save once there is space, had no replacement. `saveAfterAnUnsyncedEarlierLogIsMirroredOrRefused` has both, and also rebuilds both logs from their mirrors. |
| `MixedCopiesTest`, `RepetitionChecker` † | As strict | |
| `WordImportTest` † | As strict | |
| `HullApiTest` † | Stricter | It now expects a removed hull's section to stay omitted. |
| `SymbolCoderTest`, in place of `RangeCoderTest` | Stricter | It keeps the 300 seeds, the extremes, both bounds on a constant field and the truncated input. It adds contexts, several segments, and too few or too many values. |
| `SimulationTest`'s further seeds | As strict in its checks; **slightly weaker** in coverage | The first 600 seeds always run, and every seed that runs must pass. A branch may now be four times as rare before the test fails. |
| `TableTest`: 2 cases; `FormatTwoSpanTest`: 6 merges | As strict | The expected grids are unchanged. Each expects exactly one `concurrent_split` in place of none, by [the new rule](slot-records.md), and that dismissing it changes no node. As elsewhere in those classes, the row that it names is not asserted. One expected failure now also asserts its symptom. |
| `UncoveredSlotTest` ‡ | As strict, once tightened | Two cases only expect another kind of conflict. `assertRowIsListed` read the second side in place of the last, so any further row passed. It now asserts every listed row; four cases list both rows of the cell. |
| `MergedCellTest`: 2 cases ‡ | As strict, once tightened | They expect another kind of conflict. Their helper found the value through the first side, and no longer asserted the conflict's node, also in the two other cases. It now asserts both. |
| `editing`: "types, splits, joins and formats" | As strict | It waits until the peer has the first part's text, in place of the request with `splitText`. The name of that operation is no longer asserted; every expected text and mark is unchanged. |
| `TypingConditionTest` | Stricter | Three cases expect the same single conflict on the paragraph, in place of the marked section. Six expected failures now pass. The sequential property forbids every `concurrent_condition`, with the same seeds. Two new tests are expected to fail. |
| `AttributeSplitTest.undoThatMissesALaterPartIsListed` | Stricter | The undo now reaches the part, so the replacement asserts each part's value after an undo, a revert and a redo. The former conflict is still expected exactly, for a concurrent split and for a part that a colleague wrote in or moved. |
| `ConditionWorkload` | Stricter in four points, **weaker in three** | Stricter: a revert is no excuse, fewer edits count as seeing a word, a `concurrent_condition` excuses only while it is open, and a text conflict only the words of its sides. Weaker: (1) A word may lose a mark to a concurrent move out of the marked node, even if the mover had not seen that word. (2) Any later edit that restores or moves the word, or relabels or marks a node on its path, ends the duty to keep a mark that its author did not see there. An undone edit counts too, so the checker cannot find [a conflict that such an edit closes](bugs/undone-edit-closes-hull-conflict.md). (3) After an ineffective join or move the word may have further conditions; some author must still have chosen each. None was tightened. |
| `ConditionWorkload`, again | Stricter, with four narrower excuses | A mover must have seen the word; a later edit ends the duty to keep a mark only if it restores the word or reviews a listed conflict; an ineffective join or move must leave the former conditions; an undone edit or an undo reviews nothing; and one author must have seen all conditions of a word together. Excused: a move out of a node that is deleted; other authors' marks on top of an ineffective join or move; the removal of a mark that a listed conflict says the word lacks; and the review of a paragraph whose conflict has the word in a side. |
| `ConditionWorkload`, that second change † | **Weaker in two points** | The review of a paragraph whose conflict has a word in a side (`reviewsSide`) is a new excuse, and it turns off the rule "unseen condition" for that word. A mover who saw the word is excused, although `docs/merge-rules.md` lists every move out of a concurrently marked node; only scenarios assert that. Neither was tightened. |
| `FragmentedHistoryTest` † | Same assertions | Its source no longer trims compositions, so it does not cover a source that does. |
| The simulator's checkers, again † | As strict | Scenarios replace the four seeds of `SimulationTest` that were expected to fail. |
| `LongRequestTest.textThatKeepsChangingIsStillAnswered` | Stricter | Its assertion stays, after four merges in place of three, and the suspension of remote edits must end. A new case asserts that the event loop does no merge work and answers another request. Both use a mock of the suspension. |
| `ControlUpgradeTest.peopleCommentsApprovalsAndSignaturesAreKept` | As strict | All audit lines but those of the new type `message` are compared with 0.4.0's as before. Four messages are required; a surplus or repeated one would pass. |
| `PeopleTest.peersAgreeAfterRandomGrants…` | As strict | The seeds and assertions are the same. The signer is chosen from the grants that decide the roles, as `Issuer` does; every grant formerly did. |
| `random-typists`: undo seed 367 | **Weaker for that seed** | Its words are still checked, after `[…]` is removed. It passes with or without [that marker](bugs/undone-join-leaves-unknown-text.md), so it neither guards against it nor fails once it is fixed. Any other seed still fails on the marker. |

`CompositionTest.noEditsAreSentBetweenCompositions` became **weaker** with 24 laptops: its compositions are bundled, so it passes without the rule that it names. An independent tester (a model) showed that by a mutation.
`noEditsAreSentBetweenLargeCompositions` has compositions of over 192 KB, and fails under that mutation.

Independent testers (models) read the last changes. The simulator's `LocalEditChecker` is **weaker** in two points. An undo may remove a node that it returns to a parent under which an earlier edit had deleted it;
it checks neither for the cycle that explains this nor that the deletion still holds, but such a removal excuses nothing in the global check of P6. And the undo of any edit of a hidden, undone part may remove that part, as that of a move into it could.
`random-typists` seed 367 is strict again but **weaker in reach**: its deferred edits never become due. `SlotPropertiesTest`, `MarkAgainstJoinTest`, `ChangeDescriptionApiTest` and `WarningAndHullPropertiesTest` are stricter, and `SentenceMergeTest` is as strict.
