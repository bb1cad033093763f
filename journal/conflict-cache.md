# The cost of an open editor's conflict refresh

## Problem

Each open editor asks every 1.5 s for its section's conflicts and the manual's count. The peer searched the whole manual
each time: a median of 146 ms on 150 machines, and more once reading a paragraph meant merging its versions.

## Options

- **A stale count**, computed on a duty cycle. Not built: the count would not fall when an engineer resolves a conflict.
- **A stored flag for each node with a conflict.** Not built: a conflict depends on ancestors and siblings, so each rule
  would need a second rule for its invalidation.
- **Recorded reads (chosen).** Each search remembers the nodes and child lists that it read, and is repeated if one is in
  a ring buffer of changes. It knows no rule. The intention checker compares it with a full search at every view.

## What went wrong

The cache alone gained nothing on 150 machines: the median was 245 and 484 ms in two runs. The profile's top frames
suggested the listing, but the filter for the section also built a view of every node with a conflict, which merged its text again.
The filter now follows parents only.

## What remains

A bulk merge, or more than 32,768 changes between two refreshes, discards the cache. The filter still decodes each node
that has a conflict, so a refresh is linear in the manual's conflicts.
