# Deleting a chapter closed the conflict of an edit that its deleter never saw

- **Found by:** the intention checker, `nesting` 8049108 and `structure` 11012909.
- **Symptom:** A retained section hides a late edit, which is listed. One author deletes its chapter while another undoes the section's deletion. The edit stayed deleted, and its conflict vanished.
- **Cause:** A marker's context has one counter for each site, so it also covers what was hidden from its author. Only the innermost deletion judges late edits, and that was withdrawn.
- **Fix:** The outer deletion repeats an inner one that has an open conflict of a late edit, with its original context. Its undo withdraws the repetition.
- **Not built:** Leaving hidden nodes out of the context fails as soon as the same site has a later visible edit in the chapter.
- **Cost:** Such a conflict names both deleters. Other deletions write nothing more.
- **Tests:** `RetainedSectionTest.lateEditStaysListedIfOnlyTheOuterDeletionRemains`, and both seeds.
