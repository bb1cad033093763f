# A side of a conflict has the same words twice

- **Found by:** the intention checker (`hot_paragraph` 7000512).
- **Symptom:** After several splices of stale revisions in one conflict, a side reads `<19> <b> <2> <3> <e>  <7> <2> <3> <11>
  <12>`, which nobody wrote. Choosing it shows `<2> <3>` twice. 6 of 5,000 histories had a doubled token; only this one was
  examined.
- **Cause:** Product: the side is wrong before the resolution. Inferred from the history: the stored side `<b> <2> <3> <e>` is
  extended to the wider conflict with the visible text around it, in which a stale splice has restored `<2> <3>` outside the
  bounds of that side.
- **Fix:** Open. None was tried, for lack of time.
- **Test:** `KnownTextFaultsTest.sideAfterStaleSplicesDuplicatesNoWord`, expected to fail.
