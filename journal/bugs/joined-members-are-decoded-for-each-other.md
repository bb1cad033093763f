# Listings hung after many splits and joins of one text

- **Found by:** an independent tester (a model).
- **Symptom:** After 1,000 splits and joins, a search took 6 s and the unread changes 30 s. With two authors, the conflict list took over 40 s.
- **Cause:** For each joined node, a snapshot decoded all members of its text again. The unread changes also replayed the text once for each of them.
- **Fix:** A snapshot keeps the members of a text with many joins, and the nodes that are joined to each. The unread changes replay a text once, and joined nodes share the result of their host.
- **Test:** `ContendedCostTest`: `MEMORY_AREA_AFTER_JOINS` and `UNREAD_CHANGES_AFTER_JOINS`. The conflict list was slow only above 1,024 members, which no test has.
