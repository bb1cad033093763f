# Listings hung after many splits and joins of one text

- **Found by:** an independent tester (a model).
- **Symptom:** After 1,000 splits and joins, a search took 6 s and the unread changes 30 s. With two authors, the conflict list took over 40 s.
- **Cause:** For each joined node, a snapshot decoded all members of its text again. The unread changes also replayed the text once for each of them, and an update of the conflict index searched the whole text again for each member without a conflict.
- **Fix:** A snapshot keeps the members of a text with many joins, and the nodes that are joined to each. The unread changes replay a text once, and joined nodes share the result of their host. One search of the index covers all members.
- **Test:** `ContendedCostTest`: `MEMORY_AREA_AFTER_JOINS`, `UNREAD_CHANGES_AFTER_JOINS` and `CONFLICT_UPDATE_AFTER_JOINS`.
