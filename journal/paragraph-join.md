# Joining paragraphs

## Problem

Backspace at the start of a paragraph copied its text to the previous one and deleted it. Two engineers who did that
while apart got the text twice, with no conflict. Reading the code showed worse neighbours. A word that one engineer
deleted came back through the other's copy, also silently. Concurrent typing stayed behind in the deleted paragraph.
Undoing a split was the same copy.

## Options

Only the last was built. The others were rejected by working through the cases of [Merge rules](../docs/merge-rules.md#joins).

| Option | Why not |
| --- | --- |
| Derive the copy's keys from the source, so that equal joins coincide | A character is shown while any copy exists, and an edit removes only the copies that it has seen. If both join and one then changes `50` to `55`, the other's `0` survives. Chained joins in another order derive other keys, and concurrent typing is still left behind. |
| The same, with equal ids for both copies | The proof needs every id to be spent once, and so does the merge of two states. |
| Hide the later copy, or remove it by a repair edit | Its author's edits of the copy go with it. Peers that know different edits can remove both copies. |
| Remove the boundary of a split | It covers only paragraphs of one family, with no deleted member between them. |
| An attribute "continues the previous paragraph" | The merge is right, but the export, the search, the history and every client would each have to fold nodes. |
| **Delete the node, and show its key range in the target** | Chosen. |

## Design

A join is a delete marker and a `Join` entry, which both text families hold. The tree code sees an ordinary deletion, so
no theorem changed. The Lean `split` gained the family as an argument, and `View.lean` the composed text.

- The entry names the boundary that *ends* the target's range, not a key. A key would let later typing, and then a split,
  get behind it.
- A join is in effect only while all delete markers of the node are joins and have seen its moves. That one rule decides
  the races with delete, move and restore.
- Only the last join in entry order counts, so no text has two hosts.
- A node that is inserted between the two paragraphs ends up after the second one's text. For a warning before a step that
  is dangerous, so it is a conflict. Later inserts take keys behind the joined node's old position, which tells them from
  concurrent ones.

The copies had needed about 500 lines that followed an earlier edit into them. Those are gone; see [undo](editor-undo.md).

## What the random tests found

| Failure | Fix |
| --- | --- |
| A node that had survived a concurrent delete still had that marker, so a join hid its text | The join first restores the node |
| An undo restored a node between two paragraphs that the undo of a split had joined, which raised a conflict for a single author | A restore removes the join marker that it passes |
| The memory area's listing differed between peers: it hid a joined node without *listed* children | It asks for all children |

Joins were one operation in thirty of those tests. A second generator edits five paragraphs with mostly joins and splits, and
writes each character only once. Every property test now also runs on it. The new property is that a character which nobody
removed is visible or named by a conflict. The default seeds all passed; 20 to 60 times as many found these:

| Failure | Fix |
| --- | --- |
| One engineer adds text to Q and joins it to P, while another deletes Q. The text left the manual without a conflict, because two deletions of a node count as one, and the join's marker had seen it. | Conflicts ignore the markers of joins if there is another |
| The deleter of P had seen an earlier join of Q that a restore overrode. That counted as having seen a later join. | The markers that the deleter saw must alone join Q to the same target |
| A node's history was empty. A split had redirected a join, and the replay waited for its first target. | The replay needs only the joined node's family |
| A revert put text under a mark that had no character in that node | It removes marks from what it inserts |

After them, 50,000 histories of up to 64 steps kept that property. Reading each user of deleted nodes found three that took a
joined node for deleted content: the page of a deleted section and the export with `scope=all` repeated its text, and a retained
section listed it as missing.

The [checker's histories](checker-design.md) found three more. Their counts were not measured again; the first two have
scenario tests, and the third is a property.

| Failure | Fix |
| --- | --- |
| Two deleters of P had each seen one join of the chain R, Q, P, so R was hidden without a conflict | One deleter must have seen all joins |
| The tail of a split survived without a conflict if the deleter had split or joined that text, because the split marker was on another node | A deletion's context covers the boundaries that end its ranges, and an uncovered one is a conflict |
| One conflict was listed twice | A collision is listed once, also if the parts of its word are not adjacent |

One of 150,000 histories with joins, deletes and undo still hid text without a conflict. Minimized:

1. A adds text to Q, by typing or by joining R to it, and joins Q to P. B concurrently deletes Q.
2. They synchronize. Q is deleted, with `edited_while_deleted`.
3. A undoes the join. That restores Q with all its text and closes the conflict.
4. A redoes it. Q is deleted as in step 2, but the conflict does not reopen.

The fault was step 3: the undo of a join was that of a deletion, so it also removed B's marker. It now has an inverse of its own,
which does nothing unless the join is in effect. The same 150,000 histories then passed. [Undo](editor-undo.md#undo-that-deletes)
has the related faults.

Two people who join P and Q in opposite orders lose both from the manual until one restores either. That is a listed conflict.
Keeping one visible would make a join decide liveness, which the proofs would have to follow.

## Cost

One paragraph of 1,000 characters is split at a random offset and joined again N times. The times are for reading the revision
and replacing a character: the range of the means of three runs, with the peer's JVM options, on a busy machine.

| N | Time |
| --- | --- |
| 0 | 32 to 35 µs |
| 10 | 120 to 129 µs |
| 100 | 0.74 to 0.84 ms |
| 1,000 | 4.4 to 8.9 ms |

The first version scanned the family's entries for each segment, where `JoinIndex` now does it once. It did not finish that
program in 100 s, in any of three runs.

A joined node's record is never archived. Archiving it with its host would need a rewrite of a whole chain whenever a
concurrent join changes that host; a missed case would make visible text unreadable on a new peer. The editor deletes an
empty paragraph instead of joining it, so Enter and Backspace at the end of a paragraph leave no such record.
