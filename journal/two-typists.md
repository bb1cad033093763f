# Two people typing in one paragraph

[Bursts of typing](typing-bursts.md) have replaced the caret rules of this entry.

## Problem

In an independent check, a model pressed End and Enter beside a live typist, and "1250 Nm" became "12" and "M850 Nm". A join, and a key before the reply
to Enter, also hid text. `random-typists.spec.ts` was written for this kind of fault, and failed on 4 of its first 6 seeds.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| A caret follows its left character, so a colleague's later keys put it inside their word. | `RemoteKeys` records what arrived in the last 10 s. The caret skips the rest of such a word, and Enter splits nothing that was appended behind it. |
| A join fused an unfinished word with the next paragraph, so nobody saw the finished word whole. | The editor adds a space if a word at the junction has such a character. |
| The test for an undone part stored the merge, which ended every cursor in a paragraph that a split had made. | It reads the cached revision. |
| The peer moves a split behind a word that has grown, but queued keys still named that word as the new paragraph's text. | The editor removes it from their seen text. For other clients, the rebuilt revision starts at its first character. |
| A typist's version existed only for a cached revision of one head: not for a described text, a merge or a joined paragraph. The first key then stored a conflict of unfinished words. | `SeenVersion` derives a version from the seen characters' identities. |
| Backspace began a new cursor. In a hidden word it removed the colleague's character. | It continues the run, in the own version. |
| A typing error stopped counting as a backspace at the next key. | A character that its typist removed within 8 ids counts too. |
| The sentence rule made each crossing of two keys at different points a conflict, whose shown side had half of the other's number. | `LiveTyping.continuesSeenTyping` exempts live authors if all but one only continue keys that the others saw. Any removal of an older word still conflicts: without that condition, 1% of live `sentences` histories failed. |
| Only concurrent text overrode the deletion of an empty paragraph. | Its first text restores it. |

## Measurements

| State | Failing seeds |
| --- | --- |
| Before | 4 of 6 |
| The first four fixes (editor only for the fourth) and the last, before the sentence rule | 5 of 16 |
| With the sentence rule, `SeenVersion` and both merge changes | 2 of 16 |
| With Backspace | 0 of 20 |
| The same with `KEEL_REAL_TIME=1`, on 20 other seeds, on an overloaded machine | 3 of 20 |

The fixes within a row were not measured alone. One of the last three failures was a key that named a paragraph which had just been joined.
The cursor now follows it to its host; a seed does not reproduce such a run, so that change has no test.

## Failed attempts

- **`SeenVersion` for keys that change a mark.** `MarkedValuePropertiesTest` went from 2 to 8 failures in 20,000 histories, mostly doubled marks.
  Requiring the version to cover all removals gave 16, and five other conditions gave 3 to 11. Resizing only the marks of the version gave 3,055.
  Those keys therefore still use the head that `RevisionCache` recorded.
- **Rejected unbuilt:** a caret that always stays at the end of the text, because the next key would extend the colleague's word.

## Two later faults

**Equal replacements.** The browser test of two sentences typed at one point failed once, with a conflict of both sentences. It then passed 20 repeats,
4 runs with a partition during the typing, and 1,000 `live_typing` histories of its sentences, so the suspected sentence rule was not the cause.
Its users first retype one word. With a partition during that step, it failed in 1 of 4 runs. The merge shows one of the equal words, and the other's cursor
kept extending its own version, which made the two replacements differ. In 12 schedules of the core, all 6 that continued the cursor conflicted, and none of the others.
A space after such a word now applies to the merged text (`CursorOperations.endsEqualReplacement`), and none of the 12 conflicts.
It requires an equal removal, because two new sentences may start with the same word.

**A third head without the sentence** (`sentences` seed 40007476). Every word then counted as changed, so the sentence's author counted as a typist,
and two insertions around one of their words combined. A site's text is now older if another site's word divides it.

## Enter before an older conflict

Undo seed 27 showed "B" for "BdN" in 1 of 4 runs. The first guess, a faulty undo, was wrong: the skipped undos only left a stored conflict in the paragraph.
One user then typed "A15M " at its start and pressed Enter, while the other appended "BdN". The editor took any text conflict for a competing line, so it
[moved the line](own-version-split.md) and removed it from its author's own version. That version lacked "dN", which the page already showed.
The sentence rule made the removal conflict with those keys. In a reduced case without undo, the line showed twice instead (4 of 4 runs).

| Option | Result |
| --- | --- |
| Ignore a conflict whose sides all start with the line | Not built: in the reduced case, the hidden side had only the words before the line's first digit. |
| Let the peer apply the removal to the merged text | Not built: it cannot tell this removal from one whose author had not seen the keys. |
| Split if the text behind the line has changed | Not built: a split would store a live conflict with an appended word, which the removal ends. |
| **Count only the sides that appeared after the line's first key** | Chosen. Nothing changes in a paragraph that had no conflict at that key. |

With this change alone, seed 27 passed 18 of 18 runs, and undo seeds 7 to 26 and 28 to 46 passed once each. `two-typists.spec.ts` has the reduced case.
Why the seed's runs differed was not traced; the order of the random site ids is the likely cause.

## A caret beside a hidden side

Undo seeds 74 and 77 ended in a listed conflict, with a divided word ("BY" and "dN") or a fused one ("BAjM"). Both failed 2 of 2 repeats.

| Seed | Cause | Fix |
| --- | --- | --- |
| 74 | The page lists a conflict across a split only in the first part. Backspace in the second part therefore joined the two, instead of removing the hidden key. | `findHiddenVersion` also reads the first part. |
| 74, other order of the site ids | The undo of that split revealed the hidden first key. The caret's anchor was still at offset 0, so the key counted as joined text and got a space: "B dN". | A caret that follows its revealed key gets a new anchor (`findRevealedKey`). |
| 77, and 74 after that | An undo restored "AiM " and set the caret behind it. The colleague's concurrent "B" then hid it, and the caret resolved to behind "B". Only a run with a key had an own version. | For one second, the first key applies to the text in which the caret was set (`findContestedOrigin`). |

The last cause needs no undo: an arrow key after "M8 " was enough to turn a colleague's 48000 into 4800012 (4 of 4 runs). Skipping the undo would therefore not have fixed it.
Two options were rejected unbuilt. A caret at offset 0 puts the colleague's unfinished word into the user's side, and so does a space behind that word.

With all three fixes, each seed passed 3 of 3 runs. `typing-in-conflict.spec.ts` has a reduced case for each cause. The second failed 3 of 3 runs without its fix alone.

## Fresh undo seeds

Undo seed 47 seemed to depend on timing. It depends on the order of the two random site ids, which orders the first two paragraphs, and failed 10 of 16 runs.
Its conflict was listed, but no side had "A11M" or "AfM" whole. Each fix below was followed by a run of new seeds, which found the next cause.

| Seed | Listed | Cause | Fix |
| --- | --- | --- | --- |
| An earlier one | No record | Enter moves a contested line with an insert and a splice. If the undo skipped the splice, it still deleted the only copy. | The new paragraph stays (`hasUnrestoredText`). |
| 47 | Yes | A join crossed and hid a word's first key. The next key took the junction's space and a new cursor: "A" and "11M". | A key after a hidden one continues its version (`continuesHiddenKey`). |
| 47 | Yes | A first key omitted a prepended word, but not its author's later keys. No version has that text, so the word was hidden. | Such keys end the omission (`countPrepended`). |
| 47 | Yes | A skipped undo selected no disputed text, so the next word extended it. | It selects that text, and still does not erase it. |
| 47 | Yes | Home could not move the caret, so the run continued, and Backspace erased a hidden space. | A caret key ends a hidden run. |
| 67 | No | End put the caret behind the shown part of a word. The hidden rest returned behind it: "12 Nm5". | The caret skips the revealed part. |
| 104, 105 | No | Backspace at a colleague's join changed nothing and recorded no step, so Ctrl+Z removed the previous word. | It records an empty step. |
| 121, 166 | No | The undo of a hidden line's Enter restored the shown caret, behind the colleague's word. | The step records the caret of the own version. |
| 200, 212 | No | An undo restored a caret at the former end of the text, directly before an appended word. | That is a junction, which now outlasts a typed space. |
| 322 | As a skip | The undo of a moved line restored it, but skipped the deletion of its new paragraph, so it showed twice. | The removal is repeated (`repeatMovedRemoval`). |
| 367 | No | Backspace in a word behind a colleague's Enter took their next key for the removed one. The next Enter moved a part of the line, which showed twice. | The word counts as hidden at any offset of the second part. Its Enter can add an empty paragraph, in the listed conflict. |

From seed 47 on, each has a reduced test that failed without its fix, except 367, whose seed is in the suite. No new seeds were run after that fix. One run for each seed, with undo:

| Seeds | Fixes so far | Failures in a listed conflict | Failures outside one |
| --- | --- | --- | --- |
| 116 to 175 | None, nor that of seed 27 | 12 of 60 | 2 |
| 48 to 79 | 27, 47 | 3 of 32 | 1 |
| 80 to 115 | Also 67, the first cause of 74 | 5 of 36 | 2 |
| 116 to 175 | Also 104 | 12 of 60 | 2 |
| 176 to 245 | Also 74, 77, 121 | 5 of 70 | 2 |
| 246 to 325 | Also 200 | 8 of 80 | 1 |
| 326 to 385 | Also 322 | 5 of 60 | 1 |

The earlier figure, 2 failures in 54 runs, came mostly from seeds whose faults had been fixed. On seeds 116 to 175, the first fixes changed neither count, and every run of new seeds has found a failure outside a conflict, so more such causes are likely.
Of those that were traced, seed 72 is a skipped undo that stores the conflict of an unfinished word. In seed 106, a conflict shows an undone word again behind the caret.
In seed 83, a typist appends words before a colleague's. Most were not traced. In 7 of the 35 listed failures from seed 80 on, a word is divided between sides, so it must be typed again.

Two options were not built. Skipping every undo in a contested paragraph would not have helped the silent cases: the peer's result was right, and the caret was wrong.
A skipped undo that stores no merge would fix seed 72, but the test for a dispute reads the stored sides.

## A fixed order of the site ids

The test now sorts its peers by site id, and the seed's parity selects the typist with the lower one. Every default seed, and each expected failure, gave the same result in both orders.

The search for one common cause found two recurring ones: a caret offset that is computed in another text than the one that takes the key, and
a request that describes a text which is no version on the peer. One rule did not cover both. A listed conflict also hid silent faults, because a side holds the whole sentence.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 472 without undo, 264 | "A16" and "M", with no conflict | The page previews a hidden word's key beside its own neighbours, but the caret advanced from where it was. Each key moved it further into the colleague's word, which Enter then split. | The caret is set behind the previewed key (`moveCaretBehindInsertion`). |
| 251 | A word went into the section's title. | An undo restored a caret in a paragraph that the colleague had deleted. It had no field, so the fallback was the first field. | The fallback starts at the shown caret. |
| 279, 264 | A prepended word was hidden. | A first key omitted it, although own keys or an unseen, undone split had followed it. | The remaining text must be older than the word, and an event with an insert ends the omission. |
| 441, 443 | A line showed twice, in a listed conflict. | Enter moved a line before which the colleague was typing, so their version kept it. | Enter splits there. |
| 401, 412; earlier 121, 166, 322 | Fused or doubled words | The undo of a moved line returns it into the colleague's unfinished word. | That undo is refused with a notice for 10 s, and stays on the stack. |

Each fix has a test in `typing-in-conflict.spec.ts`, whose steps failed without it. That of the last row checks only the refusal: its reduced case kept the words whole before, too.
Of the seeds in the table, only 472 and 264 were run again, and passed.

| Seeds | Fixes | With undo: listed, silent | Without undo: listed, silent |
| --- | --- | --- | --- |
| 400 to 459 | None | 10 and 0 of 60, and seed 422 | Not run |
| 460 to 485, interrupted | All but the first row | 1 and 0 of 24 | 1 and 1 of 26 |
| 500 to 539 | All | 2 and 0 of 40 | 0 and 1 of 40 |

In seed 422, a page showed the paragraph "ABdN " for 30 s, and its peer's export lacked it. It was [a deleted paragraph that held the caret](#seed-422).
Seed 539 without undo is the silent failure of the last series, and was [fixed later](#a-caret-behind-an-erased-typing-error) (it failed 4 of 4 repeats, in both orders). End sets the caret behind the colleague's typing error, the only character.
Its erasure leaves the caret at offset 0, and the colleague's word arrives behind it. No junction is recorded, so the appended words precede that word, and the last is fused with it.
One silent failure in 80 runs does not show that the rate has fallen.

- **Comparing identities in `isAloneAtStart`** was built and dropped. A colleague's line that starts with the text's first character defeats its comparison (seeds 413 and 444), but a reduced case showed no difference.
- **Detecting the undone split by `joined`** failed, because the page does not list an undone part there.
- **Refusing every undo beside a live typist** was not built. The user's next word would extend the one that stayed, and most such undos are right.

Among the listed failures that remain, an undo or an erasure crosses the colleague's keys (417, 418, 435), or a first key joins an unfinished word that its author then moves or erases (462, 479).

## A caret behind an erased typing error

In seed 539, one read replaced the colleague's "X" by "A". The caret had lost its left character, so `skipContinuedWord` did not apply, and the change was no insertion, so the run had no contested origin.
A caret that ended its text behind a colleague's recent, now deleted character moves behind the word that replaces it (`findRetypedWordEnd`). From there it follows that word, as it would without the typing error.

| Option | Result |
| --- | --- |
| Record a junction | Not built: the words would be whole, but those typed after End would precede the colleague's. |
| Move the caret only if one read has the deletion and the new word | Seed 539 passed. With two reads and a pause of 1.5 s, "125" and " 48" still gave " 48125". |
| Also keep the deleted character in the run (`deletedEndKey`) | " 48 125": `renewAnchor` took the move from offset 0 for a join, and kept the old anchor. |
| **Also create a new anchor, as for a revealed key** | Chosen: "125 48" with one read and with two. |

`junctions.spec.ts` has both cases, and each gave " 48125" before its part of the fix. The default seeds and seed 539 give their expected results in both orders of the site ids.
No new seeds were run, so the rate of silent failures is not known to have fallen. The fix does not cover a caret inside a text, or a paragraph with a conflict.

## Seed 422

With undo, it failed 4 of 6 runs in one order of the site ids and 4 of 5 in the other, after the fix above. Two single repeats before that fix passed; the first failure had the same text, "ABdN ".

1. Ann presses Enter, Ben puts his caret in the empty paragraph, and Ann's undo deletes it.
2. Ben types "BdN ". Its first key restores the paragraph.
3. Ben undoes that typing, while Ann types "A" at its start.

Ann's page then shows "ABdN " under the banner that says that Ben deleted the paragraph, and the export lacks it. The page is therefore not stale: the test's wait allows only an empty deleted paragraph.
The page counted two conflicts in all 8 failures; whether one of them lists this deletion was not checked.
Ben's undo evidently also reverts the restoration. The likely difference between runs is whether Ann's key is saved before her peer has that undo; that was not traced.
It is not fixed. It has no expected-failure test, because the seed does not fail in every run.

## Open

In the other two real-time failures, both users typed in one word, and one pressed Enter. A split stores the merge, so a word stayed unfinished or fused,
while a side of the listed conflict had it whole. A split now [extends its author's own version](own-version-split.md) only after their own key. `LiveTypingTest` has the smallest case.
