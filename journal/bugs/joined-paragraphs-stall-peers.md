# Paragraphs that were once joined stalled peers

- **Found by:** independent testers of the history, the merge rules and the guards (models).
- **Symptom:** After 600 joins and splits, one replacement blocked saves on another peer for 32 s. Exports, deletions and conflict
  listings took tens of seconds, also after 2,000 joins into one paragraph.
- **Cause:** Joins connect text families, which are merged together. Each paragraph repeated that merge, and each joined node
  followed the whole chain of joins.
- **Fix:** One merge serves all its families, and one conflict search all their nodes. Hosts are cached for each state, and a
  deletion merges no text.
- **Test:** `ConnectedTextsTest`, which counts merges and reads.
- **Cost and limits:** A join, split or keystroke still takes time linear in the connected paragraphs: about 8 ms on average while
  600 are connected, on a busy machine.
