# What changed while I was away

## Problem

The peer remembered, in memory, the versions around its latest period without links. A restart lost them, a short link drop replaced
them, and a crew that stayed linked to each other had no such period. The list named only sections.

## Options

| Option | Verdict |
| --- | --- |
| Detect absences better, and store them | Not built. Sleep, crews and flapping links each need a rule, and what matters is what the person has read. |
| Keep a list up to date as edits arrive | Not built. It adds work to every merge, and a composition has no authors. |
| **Store one version for each reader, and compute the list on request** | Chosen. It does not matter how the edits arrived. |

A request finds the edited nodes in the stored edits, and names the changes of one page only. For that it replays those nodes up to the mark,
and compares the result with the present. Naming each edit instead would list a move and its undo as two changes, and could not serve the
comparison of releases, which uses the same code on two whole states.

With 40,000 text conflicts a listing first took 7.0 s, because finding a node's section built its view, which merged its text. Following
parents and types, and sorting only the page's nodes, brought that to 1.0 s.

## Differences without an item

A random test requires that each visible difference is named at its node or above it. At first about one in 15 of its dense concurrent
histories failed. Most had text that a split or join had carried into a node that was then deleted, or a second deletion of a retained node.

The merge of concurrent edits can also change a paragraph that none of them names (seed 150, paragraph seeds 56 and 196). The owners of the
characters in a merge's patch are now candidates too, with the authors of the unread edits of the merged text.

## History gaps

The list was empty while the history had any gap. It now has the stored edits, and says so if unread ones are missing. A node that
[a gap affects](revert.md#history-gaps) has a change of the kind `unknown`. Marking the list as read covers the missing edits, because they may never arrive.

Deleted nodes that a descendant retains are in [a note of their own](bugs/unread-retained-nodes.md).
