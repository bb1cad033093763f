# Proofs of composition and of intent

This follows [What to prove, and about what](proof-design.md), and replaces its rows on operations.

## Problem

The theorems said that peers agree on a valid tree, and nothing about which tree. All of them still
compiled if sibling keys were ignored, if all text was empty, or if the split comparison was reversed.
The comparison with Java also switched off the path that merged a backlog. Meanwhile the integrator, the
split rules and the text rule were all being replaced.

## Decisions

The rejected options were rejected on paper, unless the row has numbers.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What is an edit? | Any changes that meet five conditions (`IsAllowed`), which Lean decides for each Java edit. | A Lean copy of each operation, as before (218 lines, and 60 that guessed the operation from its steps). Undo, redo and boundary copies would have multiplied that, and each change to an operation would have broken it. The cost: that a user's move writes the right target is tested, not proved. |
| What is a composition? | Set algebra, with an inductive `IsOf` for any grouping. One invariant, `Represents`, says what its lists mean. | Equality of `compose (a ++ b)` with `append (compose a) (compose b)`. It is false: if two edits remove one entry, one removal can outlast the cancellation. Only the effects are equal. |
| Order of a merge's steps | Proved free. The test sends Java's order, and Lean finds the steps and indexes. | Copying Java's order, which depends on threads in a bulk merge. |
| Inheritance by parts | A closed form: `findSuffix` says whether an entry applies to a node. | Java's recursion over the previous part. The closed form is easier to reason about, and two independent forms check each other. |
| The stricter P6 | Two theorems: one deleter saw every move on the path, and that path was in the deleter's tree. Both use one lemma, `replacement_remains`. | One unconditional theorem. An undo now withdraws a target, and a concurrent split changes a parent's id, so "the same path" is false there. The second theorem excludes those per node of the path. |
| The text rule | A specification with the heuristics as an arbitrary proposal. | A copy of the merger's 1,300 lines, which were changing with every run of the intention checker. A copy would have proved no more. The cost: Lean does not say who wins. |
| Text across joins and disputed breaks | Left out. | A guard on words alone would have made the theorem true by definition. 347 of 600 test histories reach such a paragraph, so this is the largest gap. |

## What it found

- **A split and its undo were visible** on a node that had once been joined and was then restored. The
  superseded marker of the join made the two parts look different, so the undo became a join. Deciding
  the hypothesis of `split_and_undo_are_invisible` on Java's edits showed it in 2 of 200 histories.
- **An undo does not bring back a pruned keep marker.** The same check showed it, in 5 of 1,500 histories.
  Such a split is outside the theorem.
- **Our own closed form was wrong.** A part beyond an entry's extent still inherited it, through the case
  for nested families. Every theorem held; the first differential run did not pass. Since then
  `entry_covers_what_its_author_saw` is an equivalence.
- **Java does not cancel the removal of a new node's initial text.** It sends the text whole and then the
  removals. The state is the same, so the replay accepts those pairs.
- **Two guesses about contested words were too strict.** With three versions, one can be superseded by a
  stored merge, and the other two then divide at white space (2 of 1,200 histories). And a character
  that both authors removed is no competing change (1 of 200).
- No difference in composition, inheritance, cycles or deletions, in 3,000 histories.

## Can the checks fail?

`proof/mutations.txt` has 11 wrong definitions. A failing build alone shows little, as an unused
variable fails it too. So each line names the lemma that becomes false, and the error must be in it.
They take 20 s.

Each row below is one change to Java, with the number of differential histories that fail. The
unchanged core was the control, and failed none.

| change | caught in |
| --- | --- |
| a receiver keeps an entry whose insertion and removal cancelled | 47 of 50 |
| the earliest move on a cycle loses | 18 of 50 |
| a part inherits a join's marker | 10 of 50 |
| the latest head supersedes every other | 12 of 60 |
| competing removals are combined | 5 of 50 |
| combined words are not checked | 4 of 50 |
| a delete ignores undo markers | 3 of 50 |
| the union of two markers judges descendants (the old P6) | 0 of 50, then 2 of 60 |
| no head is ever superseded | 0 of 50 |

The old P6 was missed until a sixth of the histories had several authors fill and delete one section.
The last change is still missed in 50. We suppose that the merge of insertions then mostly gives the same
text, and conflict lists are not compared.

## Cost

On 32 cores at a load of 45 to 90, `proof/check` took 4 min 14 s and 31 minutes of CPU time, with the
proofs already built. 500 differential histories took 90 s of that, beside the small trees' 198 s.
Listing each character's tombstones once, not for each pair of heads, cut the replay of one history of
typing from 9.4 s to 2.1 s. Four threads instead of 32 cut the kernel replay from over 40 s to 11 s.
