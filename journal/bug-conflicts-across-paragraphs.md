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

These changes were made together, so each seed's cause is from its history and merge trace.

## Open

`KnownTextFaultsTest` has expected failures for these. The causes are from reading the minimized histories.

| Seeds | Result | Cause | Attempt |
| --- | --- | --- | --- |
| W 61287, 8402807, 8413975 | an erased word returns | The listed conflict omits its part in a deleted paragraph. | The first fix above; it covers only a choice that loses nothing. |
| W 8210589, 8401357 | the same | After a move and a join, the bounds of a side are in reverse order. | Merging such a fragment only once did not fix C 8125144, and was reverted. |
| W 9012448 | a word shows twice | A choice types it again in the next paragraph while an undo restores it. | None. |
| C 8010316, 8212907, 8216557 | a space is added | A join that an undo brings back is concurrent with later text. | Always storing the space in the second text broke `LocalEditPropertiesTest`. |
| C 8208837, 8303830, 8415335, 8129492, 8114078, 8211726 | words fuse or are cut | A join is overridden and returns, or lies in a deleted paragraph. | None beyond the second fix above. |
| W 125266; `words` 8117839 | an edit and its undo change the text | The pair stores a merge, whose head then competes. | None. |
| `hot_paragraph` 9001592 | a word shows twice, in a listed conflict | Typing beside a range puts keys of its side outside it, so a choice types them again. | Giving words that are inserted before a range keys below those of its sides passed the seed. It was dropped: it covers neither single keystrokes nor the end of a range. |

From seed 9000000, 50,000 histories of each text workload failed: `traced_characters` and `surrogate_pairs` the same 7, `exponents` 4, `traced_words` 3,
`resolutions` 2, `marks` 1, and the other five none. Of 5,000 of `hot_paragraph`, 3 failed. Six of these seeds were then fixed; the run was not repeated.
