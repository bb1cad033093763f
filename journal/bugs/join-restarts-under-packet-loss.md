# A join under heavy packet loss started again and again

- **Found by:** an independent tester (a model), whose join at 30% loss did not finish.
- **Symptom:** With 100,000 nodes and three sources, a join changed its source three times in 93 s.
- **Cause:** One failed probe marked the source as unreachable, and another source has other chunks.
- **Fix:** A join waits for a silent source as long as it has downloaded, up to 15 s. The same join then kept its source, and took 88 s; with only one source it had taken 90 s (one run each).
- **Test:** `JoinTest.longJoinKeepsItsSourceThroughASilenceOfSeconds`.
- **Cost:** A join whose source is really lost waits up to 15 s longer. TCP carried about 50 KB/s at that loss.
- **Still open:** A join cannot resume from another source; `JoinTest.joinResumesAtNextChunkFromAnotherSource` is expected to fail. It costs only time. If the versions differ, no fix exists, since the mixed state would belong to neither. Accepting equal chunks from any source would not help: two peers with the same 100 edits shared 1 of 8, the empty one. It needs an encoding that is independent of each peer's tables and site numbers, which was not built.
