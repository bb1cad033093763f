# Filtering the manual to one hull

## Problem

Sister ships differ in some steps and values. Authors must mark those, and a mechanic must read only those of one hull, without losing a warning.
No merge rule, stored format or protocol could change.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| The list | One attribute with all names | Rejected: two concurrent additions would conflict. |
| | A subtree | Rejected: every export, the outline and search would have to hide it. |
| | One root attribute for each hull | Chosen |
| The filter | A document view without the excluded nodes | Not built. It renumbers steps, so "step 5" would differ between hulls and from the approved text. It also breaks reuse of excluded content, and shifts merged cells. |
| | A predicate of the presenter, applied as each writer descends | Chosen. References still resolve in the whole manual. |
| The page | Hide nodes in the editable page | Rejected: deleting a selection would delete content that its author cannot see. |
| | The read-only view, which has contents, search and print | Chosen |
| A marked warning | Drop it if every later step is dropped too | Rejected. Keel cannot know which steps a warning is for, so it always stays, with its condition. |
| A warning in an excluded step | Keep the whole step | Rejected except for JSON Lines: the filter would fail on the most ordinary step. |
| | Keep only the warning | Chosen. It uses the search that finds the warnings of a procedure printed alone, and so its rule that a section or procedure ends a warning. |

## Faults found while testing

- An untitled procedure was named by its first step, also when that was excluded.
- Clearing a mark removed the attribute. A removal loses against a concurrent value without a conflict, so a hull could silently lose the step. It now sets the empty string, and a condition in conflict excludes nothing.
- In a Word file from Pandoc, "WARNING: …" under a step was a list item. The import kept it as text, and the filter dropped it with the step. The random test had only nodes of the type `warning`, so only a run from the Word file to the PDF showed it.
  The filter now knows the import's signal words in any paragraph.
- An independent check by a model tried 14 Word layouts of a warning after a marked step. Four kept the WARNING box and lost hazard text: a cell beside it, a row below it, bullets after a colon, and a second paragraph. A plain paragraph was lost too.
  There were two causes. The [import](word-import.md) put unindented content into the previous step, and the filter took the signal paragraph for the whole warning.
  `WarningParts` now keeps a whole table with a warning, and what an open-ended warning may introduce. All 14 keep their text.
  The cost: one caution in a torque table keeps the rows of other hulls, each with its condition. Keeping only the warning's row was rejected, since its text may be in the next.

## Measurements

The generated manual of 400,000 nodes, with 12,709 random nodes marked for some of three hulls. Exports are one run each of `keel export` on a stopped peer, in seconds of CPU time, on a busy machine.
Requests are the median of 114, alternately, in ms.

| | All hulls | One hull |
| --- | --- | --- |
| `html` | 9.2 | 11.2 |
| `site` | 20.3 | 21.4 |
| `xml` | 6.0 | 9.9 |
| `jsonl` | 3.0 | 8.5 |
| `GET /search` | 53 | 57 |
| `GET /sections/{id}` | 6.5 | 6.7 |

These precede the check for signal words, which runs only in marked subtrees.

**Tests.** `HullFilterTest`, `HullApiTest`, `PdfExportTest` and `hulls.spec.ts`.
