# Unread changes miss that a deleted node is shown again, or no longer (open)

- **Found by:** `ReviewPropertiesTest`, without its exclusion of retained nodes.
- **Symptom:** 31 of 300 random histories have a visible difference that no change names. In 28, a node became or ceased to be
  retained. In 3, the text of a live node changed.
- **Cause:** `NodeReplay` has no tree, and whether a deleted node is shown depends on all its descendants.
- **Options, none of them built:** Comparing with the whole state at the mark is exact. But it costs a rebuild of that state for each
  reader and mark, and gives nothing across a history gap. Listing every retained ancestor of a changed node would report nodes that
  the reader had already seen so.
- **Test:** `ReviewPropertiesTest.unreadChangesCoverRetainedNodes` is expected to fail.
