# A last check of the text merge

## Problem

The merge combines versions unless a rule objects, so a case that no rule lists is a silent wrong answer. A review proposed one check after all rules:
each shown word, with its marks, and each sentence with a digit must occur in one version.

## What is checked

| Unit | Check | If it fails |
| --- | --- | --- |
| Word | `WordRule` compares the shown words of each changed sentence with those of the versions. It has no exemption. | One version of the sentence is shown, with a conflict. |
| Sentence with a digit | `SentenceRule`, as before, with a narrower exemption for live typing | The same |
| Marks on parts of numbers | `MarkConflicts.selectOneVersion` | One author's marks are shown, with a conflict. |

## What it cannot find

`WordRule` refused nothing in 400 histories each of four workloads: the Lean model proves that property of the rules before it. It guards against a later change of them:
with `InsertionMerger.areAuthored` disabled, 12 of 500 histories of `characters` showed an invented word without it, and none with it.
It would not have found the fused numbers of nested joins. There the *version* was rebuilt wrongly, so the fused word was in it. Only a test that knows what
each author saw finds that, such as `NestedJoinPropertiesTest` and the intention checker.

The other reported cases were wrong sentence boundaries, and the exemption. Removing the exemption was rejected: two people who type key by key in one
sentence would hide each other's unfinished words. Counting every stop before a number as an abbreviation was rejected too, as live sentences that start with a number must merge.
