# An undo inside a text conflict is skipped

## Problem

An undo had merge rules of its own. Undoing the shown side promoted a hidden one, undoing a hidden side withdrew it, and a merge reverted a promotion that
raced with a withdrawal. Each side carried a hash of its base for that. [Six regressions](bugs/undo-hides-colleague-value.md) later, an undone word could still
return, and an edit with its undo changed a merge (`traced_words` 125266 and 9030390).

## Decision

A step of an undo or revert is skipped, and reported, if it touches an open conflict of which the undone edit is a part (`UndoDisputes`). The edit is a part if the
winner or a side's author is an id of that edit, or a later one of its site. Nothing new is stored. `SideReverter` (411 lines) and the computation of bases are gone.

| Option | Result |
| --- | --- |
| Skip every undo in a disputed range | Not built: Ctrl+Z of a typo in a disputed sentence would fail, and so would the checker's rule for an immediate undo. |
| Record the sides that each edit saw | Not built: the inverse of each key would grow with the sides. |
| Skip if the edit is a part of the conflict | Chosen. 33 of 1,514 test cases failed at first, most because they asserted a promotion or a withdrawal. |
| Count the sides that the edit itself opened | Wrong: the immediate undo of a choice was skipped (`traced_characters` 8124005). |
| Also skip the undo of a deletion that another author made too, and delete half of `EqualChanges` | Reverted: when both undo, neither gets the word back. It lists a conflict, which is right. |
| Delete `ConcurrentSplices` | Not done: it applies only if every edit of the conflict is reverted, so its result is known. |

The marks and sides of a skipped splice are now left alone from the start, where they were removed and restored, which reversed their nesting. Looking ahead past a
split was wrong (`UndoPropertiesTest`, seed 499), so only steps of marks and sides may lie between.

## The exception: a disputed choice

The sentence rule made conflicts common. If A changed 50 to 99 and B another word, neither an undo nor a revert removed the 99, though 0.3.0 did.
`SideWithdrawal` was built to treat such an undo as a choice of the other side. It stores nothing new: the other author's head proves that each change of the range is known to
that author or undone. That head is gone once an edit stores the merge, and the undo is then skipped.

| Option | Result |
| --- | --- |
| Choose the other side, and close the conflict | Wrong in 3 of 11 cases of `SideUndoTest`. Two lost a word that an earlier, stored conflict hid, so that is now a skip. One showed a concurrently undone word with no conflict. |
| Close it only if the undone side is hidden | That third case still failed. |
| Swap the sides if the undone one is shown, and otherwise skip | The wrong value leaves the page, and `SideUndoTest` passes. But `surrogate_pairs` 226 then has an invented word in a side, which is not diagnosed, and five cases of `MarkedValueTest` expect the skip. |
| Apply it only to disputed choices | Chosen. The undo of a typed side is still skipped. |

The undo of a disputed choice does close the conflict, as another reviewer has chosen what remains. A revert of both edits was skipped because `ConcurrentSplices` ran only for adjacent words, not for sentences.

The Edits panel compared merged states, which can show different sides. It now leaves out the text edits that the author had not seen, and divides a run of edits where one stores a conflict.
Leaving out an unseen split made the replay throw (`ReviewPropertiesTest`), so it then compares merged states as before.

## Costs

- An author who undoes their side must choose the other one instead.
- A skipped undo stores the merge, so a later offline undo of the other side no longer dissolves the conflict.
- Concurrent undos of both sides, made on 0.3.0 and merged later, list the base as a side, where 0.3.0 showed it. The redo of such an undo is skipped. Neither has a test.

## Marks

- **An exponent conflicts with any change of its sentence.** It conflicted only with its number and the adjacent word, so "Never keep … 10⁶" was shown, which nobody wrote.
  Stale requests on one peer (`StaleMarks`, `UnseenMarks`) have their own ranges.
- **An undone mark that others had extended kept its last letter.** The cut recorded no erasure, so `markRestoredEnds` extended the rest again.
- **A merge cut a mark** (`MarkedValuePropertiesTest`, seed 3065). A site's next resize gives its former record a new id, so a version that had seen the old id lost that range.
  A version now has a site's first unseen range if it has seen the characters at both ends.

## What stays

| Fault | Why |
| --- | --- |
| Sides grow without bound (`ContendedTextTest`) | Every side stays listed, so it only delays. Putting all sides into one entry would pass that test and save no bytes. Keeping only ids needs the text from history, which a peer may lack; that is not built. |
| A side has `[…]` (`TextPruningTest`) | It is listed as a conflict. Filling it from history is not built. |
| A choice across paragraphs types characters again, which can then show twice (`retypedSideDoublesNoWord`) | Both copies lie in a listed conflict. |
| A splice without `marks` combines with a later exponent (`TextMarkTest`) | A revision is a hash of characters, so the requests of a client that saw the exponent and of one that did not are equal. Marks in the revision would tell them apart; that is not built. |
| A fragment after three edits of 0.1.0 (`FormatOneEditsTest`) | It is listed as a conflict. Those edits kept no removed characters, and [a gap in their place](bugs/upgrade-edit-forgets-word-changes.md) fused other words. |
| A lost exponent after two edits of 0.2.0 (`FormatTwoEditsTest`) | It is listed as a conflict, but the side lacks the mark. [Only the history has it](bugs/upgrade-undo-removes-exponent.md), and a merge must not depend on history. |

## Checker

3,000 histories from seed 30,000,000 of eight text workloads, with each clock, had two violations for each clock, all in `traced_characters`. In seed 30001121, backspaces fused two words,
and the next key, a first digit, extended a side over that fusion. A digit at its typist's own erasure inside a word now extends no side.

## An edit's difference after an unseen split

The Edits panel replays the edits that the author had seen. A later edit can name the part of an unseen split, so the replay first took *all* earlier edits in that case.
It then showed a colleague's change as reversed, or showed no change for a hidden side. It now omits the split and each edit that names its part: such an edit has seen the split, so the author cannot have seen it.
