# Abandoned claims to be the root replaced each other without end

- **Found by:** a model, in the simulator, while it reproduced the [second storm of dials](../returning-peers.md#the-second-storm) of 1,000 real peers.
- **Symptom:** 30 peers with round trips of 100 or 300 ms lost their root, and then changed parents 1,500 times a second. In 7 of 12 seeds they still did so 36 s later.
- **Cause:** A peer that is briefly the root makes a claim, and abandons it for an older one. Routes to the abandoned claim stay valid for 3 s, and it is older than all new claims, whose owners so abandon theirs too.
  Also, each long link on a route lengthened that time, without a bound. Overloaded peers measure near links as long.
- **Fix:** A former root keeps the time of its claim for 10 s, so the order of the live claims is fixed. Long links add at most 2 s to a route's timeout. All 12 seeds now settle within 8 s.
- **Test:** `SeparatedSiteTest.peersThatAreAllFarFromEachOtherAgreeOnANewRoot`. The bound alone did not end the storm there, and no test is known to fail without it.
