# Unread changes miss that a deleted node is shown again, or no longer: a first attempt

- **Found by:** `ReviewPropertiesTest`, without its exclusion of retained nodes.
- **Symptom:** 31 of 300 random histories have a visible difference that no change names. In 28, a node became or ceased to be
  retained. In 3, the text of a live node changed.
- **Cause:** `NodeReplay` has no tree, and whether a deleted node is shown depends on all its descendants.
- **Failed attempt:** The earlier state of each ancestor of a changed node was inferred from the present tree: it was taken to have
  been hidden unless a live descendant had a placement that the reader had seen. The omissions fell from 31 to 7, but the same histories
  then named 33 nodes as restored or deleted whose visibility had not changed so (not counted before the attempt). The present tree lacks
  a descendant that has left since. The attempt was withdrawn.
- **Untried:** Comparing with the whole state at the mark is exact. It costs a rebuild of that state for each reader and mark, and
  gives nothing across a history gap.
- **Fix and test:** See [the second attempt](unread-retained-nodes.md).
