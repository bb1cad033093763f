# 1,000 overloaded peers exchanged tiny compositions, and did not converge

- **Found by:** a benchmark on separate machines, run by a model.
- **Symptom:** After two heals of two sites, the peers still had hundreds of versions two minutes after the load. Each merged about 25 compositions a second, of about a dozen edits.
  A fault run at 500 and 1,500 edits a second did the same, and so did 60 peers on 12 shared cores.
- **Cause:** A source sent one part for each of its history gaps and for each run of edits between two gaps, unless their ranges followed each other exactly. The receiver made a log and a gap of each.
  Peers cut the same edits differently, so the pieces only became smaller, and each new edit landed between two gaps.
- **Fix:** Any number of small compositions travel, and are logged and kept, as one bundle. A peer with two small ones waiting asks for no more. See [Overload](../overload.md).
- **Test:** `FragmentedHistoryTest`.
