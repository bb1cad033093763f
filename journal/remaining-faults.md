# Which remaining faults may stay

A loss or wrong result goes ahead of speed work. It may stay, with a test and a known-issues entry, only in one of three cases:

- **Reported:** Keel lists a conflict or skip, and all content can be recovered there.
- **Gone:** the information no longer exists.
- **Redesign failed:** a redesign of its cause was built and failed, and two people cannot hit it in plain use.

A model that wrote none of the code judged the known issues and expected failures at `e3e3afe8`. It ran nine of the core's expected failures and
replayed 14 checker seeds; the other verdicts rest on the tests' source and the journal. Earlier confirmations, mostly of storage, are in [bugs](bugs) and were not repeated.

## Must be fixed first

| Fault | Why it may not stay | Smallest remedy |
| --- | --- | --- |
| Two typists in one paragraph: about 2% of new seeds had a fused, divided or doubled word outside a conflict | The last series had 0 in 40 seeds with undo and 1 in 40 without. [That seed, 539, is fixed](two-typists.md#a-caret-behind-an-erased-typing-error), but no new seeds were run afterwards, and no long series has been clean. In [seed 422](two-typists.md#seed-422), an undo deletes a paragraph in which the colleague types; a banner says so. | Several hundred new seeds, and a fix for each cause. For seed 422, an undo of text should keep the paragraph that the text restored. |

`structure` 300044182, in which a restored part passed an insert, [now lists a `changed_order`](intention-runs-tree.md#the-two-silent-seeds).
[`hot_paragraph`](intention-runs-sides.md) has five doubled tokens in 100,000 histories. Each is a listed side that someone then chooses.
The Lean replay [checks resumed joins again](replaced-tests.md#two-checks-restored), apart from spaces; no theorem covers them.

## May stay

| Fault | Case |
| --- | --- |
| `SourceScopeTest`: a step that an earlier release copied | Gone: the insert names no original. The warning is marked as uncertain. |
| `SourceScopeTest`: an earlier import prints a whole file | Nothing is lost or hidden, and a note names the other topics. The authors' intent is gone, and the fix that was built removed reviewed content. |
| A side lacks an edge word, or has a partly erased one (`SideRangeSeedsTest`) | Reported. In 200022495 and 200039489, another side has the missing word. A reviewer must combine the sides, as choosing that one drops it. |
| A side in a joined paragraph keeps `[…]` (`prunedSideInAJoinedParagraphIsReadFromTheHistory`) | Redesign failed: [the replay](archived-sides.md) gave wrong text after a join. It takes about 70 missed deletions. |
| Two typists' fused, divided or unfinished words (`known-typing-faults.spec.ts`; undo seeds 106 and 138) | Reported: 2 of 40 new seeds with undo, and 0 of 40 without. The sides have the characters, but a divided word must be typed again. Only those three tests check that. |
| A doubled word across competing splits or in a hot paragraph; a doubled mark with three typists | Reported |
| `splitInsideAGrowingWordLeavesItWhole`; a blank range after two authors' pruning | Reported: a side is whole. |
| `revertOfAStaleSpliceShowsTheSideThatItHid` | Reported: the conflict stays listed. |
| `nesting` 8233810 and 21071997, `structure` 21076228 | Reported: conflicts are listed and all text is shown. |
| A `changed_order` that names too few steps, or no parent | Reported |
| A merged cell's outdated copy, a column that a copy retains, a row count of an earlier release | Reported |
| An undone deletion escapes a delayed deletion | Reported |
| A fragment after three edits of 0.1.0 | Reported; those edits kept no removed characters, and the attempted fix fused other words. |

## Only delay or inconvenience

- A needless conflict with the client's own edit after a restart, a false undo notice, and the editor's refusals.
- The Edits panel's difference in a sentence with a conflict, which changes no content.
- Joins that restart or send too much, and the other entries under "Slower than promised".

## Fixed since

Steps no longer [interleave at deep keys](order-keys.md#blocks-at-every-depth), and `NestedRunTest` has no expected failure. The cost is a refusal with a message
at 1,500 segments, which two workloads now reach sooner. The model that made the change measured it; no other has judged it.

## Found after speed work had begun

Speed work began when every known silent fault had a fix, and the typists' three remaining seeds were in listed conflicts. That judgement was wrong within two minutes:
new seeds showed further silent causes, and each later series found another. They were fixed beside the speed work, and not before it. A sample of 32 seeds was too small to clear a fault of about 2%.

Simulator seed 420019317 loses edits after four unreadable tables on two joiners and a replaced disk. It is an expected failure; nobody has confirmed that the edits exist on no disk.
The same holds for 430043586, an old copy over a joiner's directory whose only other peer is lost. Its repair leaves a salvage file, so the edits may only be waiting.
