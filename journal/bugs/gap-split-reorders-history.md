# A gap split stored history out of causal order

- **Found by:** an independent tester of the core (a model), on real peers.
- **Symptom:** A joiner's source had two history gaps. The joiner's history showed "7560 Nm", releases failed, and no peer could catch up from it.
- **Cause:** A part names the last missing counter of each site, and `planSplit` cut every gap by them. In an earlier gap they are no causal prefix.
- **Fix:** Only a gap that holds an edit of the part is split. The missing counters accumulate over a transfer, and a gap accepts nothing after an edit that is not next.
- **Test:** `HistoryOrderTest`, which fails at seed 2 without the fix, and passes 1,000 seeds.
