# Reviews hid changed values, or gave them to the wrong author

Independent testers (models) found these.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A new footnote value, reference or exponent was "formatted" | Those are marks, and a change of marks had no values. | It has both texts. It is a `text` change if they print differently (`PrintedChange`). | `ComparedValueApiTest` |
| A task had "No changes" although its reused torque had changed | The source is outside the compared subtree. | The list uses the comparison of printed text that change bars had. | The same |
| A conflict that was closed with "Keep this" was not listed | Only nodes were compared. | Their value conflicts are compared too. | The same |
| History gave a value to whoever split or joined its step | It followed the node, not its text. | `TextOrigins` follows the node's key ranges through the same replay. | `AttributionApiTest` |
| Both halves of a split listed a change of one, each with its own author | `ChangeFinder` returns the changes of both. | A node that is listed itself keeps its changes. | The same |
| A revert left "55 kNm" in a step that had only been extended | After one skipped step, every later step required equal neighbouring words, in any node. | Only a skip in the same paragraph counts. | `PartialRevertTest` |
| A revert's preview counted skipped nodes | A skipped step still writes markers. | It counts the nodes that differ. | The same |
| A move to the end of a deleted chapter read "at the start" | The siblings are hidden. | No position is given under a retained parent. | The same |
| Replace denied a text that the page shows | It reads stored text. | The panel also asks the search, and lists the generated occurrences. | `review-wording.spec.ts` |
| An upgrade reopened a dismissed conflict | Format 3 removed undone edits from the sides, which changed the fingerprint. It also listed a surviving part of format 1 twice. | A dismissal of the former sides counts, and that part is listed once. | `EarlierDismissalTest` |

## Rejected

- A list of mark types that count as values: it would repeat the presentation rules, and miss the units in attributes.
- Derived changes in a comparison of the whole manual: one inserted chapter would list every renumbered reference, and the sources are listed anyway.
- Presenting every node in each preview of Replace: the search has an index of generated texts. The panel reads only its first 1,000 hits.
- Status 409 for a revert that skips everything: the reply would lose `skipped`, which says where later work was kept.

## Costs

Not measured. A comparison looks up the value conflicts of each node, and that of a subtree presents each node with marks or attributes twice.
A revert's preview compares all its nodes, not the first 100.
