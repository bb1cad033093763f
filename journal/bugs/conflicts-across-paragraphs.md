# Conflicts across paragraphs revive, double or fuse words

- **Found by** the intention checker's traced workloads. Each history has at least four overlapping edits.
- **Fixed.** The undo of a resolution split the chosen word (`traced_characters` 1866). The resolution had restored the side before it joined the
  paragraphs, so the join recorded words that nobody saw. It now joins first. `IntentionTest` keeps the seed, with four recorded ones that pass after
  the other text fixes; which fix changed each of those was not examined.
- **Fixed.** A split after a deletion in the same edit moved to the end of the word, because it took that deletion for someone else's. A developer (a model)
  found it; `ColleagueTextTest.splitFollowsTheDeletionOfItsOwnEdit` shows it.

These are fixed too. `KnownTextFaultsTest` and `IntentionTest` keep the seeds (C: `traced_characters`, W: `traced_words`).

| Seeds | Result | Cause | Fix |
| --- | --- | --- | --- |
| C 35349, 74765; W 109374 | an erased word returned | A chosen side reached into a deleted paragraph, which later returned. | The choice also erases that range. Erasing whatever had any tombstone lost unlisted text, so only what the side has or its author removed is erased. |
| C 124262, 84174, 5005105, 7003088, 8013955 | words fused or were cut | A head got a join from another author's version of one family. | It has a join only if its versions of both families do. |
| C 5003010, 8025448, 8039972 | a word was doubled or lost | A stored merge was combined as if an author had made it. | Such a hunk shows one version. |
| C 7000584, 8025027 | a cut word showed twice | The conflict that had copied it ended in another family. | Those conflicts count too. |
| C 8005827, 8010829 | a stale splice cut a word | An empty part hid the adjacent joined text. | Empty parts are skipped. |
| `words` 8003370 | an erased word returned | A side counted as listed by an equal text with a narrower range. | The range is compared. |
| W 61287, 8402807, 8413975 | an erased word returned | A choice or a keystroke dropped the part of a conflict in a deleted paragraph. | That part stays listed. |
| W 9012448 | a word showed twice | The range omitted an empty first paragraph, so a choice typed its word again in the next. | The range includes it. |
| C 8208837 | words fused | An ended join still counted between two texts with one target. | Its end counts. Only the join in effect of the first text does, too (`ColleagueTextTest`). |
| C 8303830, 8415335, 9011066 | words fused | A join's context omitted the join ends that its own edit had stored. | It includes them. |
| C 8129492, 10005398 | a word was cut | An undo stored the merge of a state between two of its moves. | It stores that of the state before the first. |
| C 8114078 | words fused | An undo restored text around a join that it could not separate, in a deleted paragraph. | It is skipped. |
| C 8211726 | a side fused words | A stale splice continued text that was joined between its two parts. | It has a break there. |
| C 10010827 | a splice threw an exception | The bounds of a side were in reverse order. | Such a side has no base. |
| C 12004937, 12005680 | a side had half a word | A space that was typed into a range shortened it. | The range keeps its end. |
| `hot_paragraph` 10000938 | a choice doubled a word | The search for shown characters of a side took its keys to be ordered. | It reads all. |
| `marks` 12037508 | a mark was lost | A skipped redo recorded the restoration of a mark, but not its removal. | It records neither. |
| C 15039396, 16016724 | the undo of a choice fused words | The undo joined the paragraphs, and then skipped their text. | A choice separates them first. |
| C 20004776 | a side fused words | A choice extended the next conflict with its intermediate text. | It extends none. |
| W 8401357; `surrogate_pairs` 16048073 | a word returned, or a choice threw an exception | A move and a join had reversed the bounds of a side. | The conflict has a span at each end of the paragraph. |

These changes were made together, so each seed's cause is from its history and merge trace.

## Open

`KnownTextFaultsTest` has expected failures for these. The causes are from reading the minimized histories.

| Seeds | Result | Cause | Attempt |
| --- | --- | --- | --- |
| C 8010316, 8212907, 8216557, 9013241 | a space is added | A join that an undo brings back, or a stored space, is concurrent with later text. | Always storing the space in the second text broke `LocalEditPropertiesTest`. |
| C 12008614 | words fuse, in a listed conflict | The undo of a move reorders two texts that are joined to one target, after their merge was stored. | Counting only the join in effect fixed it without the stored merge. |
| W 8210589, 12002469 | an erased word returns, beside a listed conflict | After a split, a move and a join, the bounds of a side are in reverse order. | A span at each end of the paragraph passed only 8401357. A range over both whole parts would let a choice erase undisputed words. |
| C 15021016 | a word that nobody wrote is shown, in a listed conflict | The undo of a choice joins two paragraphs, and then skips their text. | Separating first fixed it only for a range in one paragraph. |
| W 125266, 9030390 | an edit and its undo change the text | The pair stores a merge, whose head then competes. | Ignoring one author's changes that cancel passed neither seed, and lost a word in 17 of 3,000 histories. |
| `hot_paragraph` 16000830, 16003022; C 20002265, 16036065 | a word shows twice | A choice or a merge has typed it again under new keys, and the old ones return. | Giving words that are inserted before a range keys below those of its sides passed an earlier seed. It was dropped: it covers neither single keystrokes nor the end of a range. |
