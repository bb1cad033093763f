# A joiner without history sent the whole manual for two edits

- **Found by:** an independent storage tester (a model).
- **Symptom:** With 400,000 nodes, five peers that lacked two edits needed 18 to 23 s and 16 MB each.
- **Cause:** One edit was only part of the joiner's state, and `StateComposer` sends every node.
- **Fix:** The last chunk of a join has the source's latest 4 MB of edits (`RecentHistory`), which are durable before the join counts.
- **Rejected:** Omitting nodes without a newer entry loses removals. Omitting nodes with equal hashes gives a composition that is valid for only one receiver.
- **Test:** `StateWithoutHistoryTest.differenceOfOneEditDoesNotGrowWithTheManual`. It required a composition under 1,000 bytes, and now requires exactly the one edit. The tester's case heals within 10 s.
- **Cost and remainder:** With 400,000 nodes and 60,000 edits at 50 Mbit/s, on a busy machine, a join took 4.5 to 4.7 s and 20.4 MB, against 4.0 to 4.3 s and 18.9 MB (3 alternating runs). A peer that is further behind, or behind a gap of the source, still gets the whole state.
