# A resumed peer reported an absent laptop as just seen

- **Found by:** an independent tester of field use (a model).
- **Symptom:** After a pause of 30 s, a laptop was listed as seen after an edit that it had made offline.
- **Cause:** Buffered heartbeats and gossip were dated by their arrival, and an open or closing link counted as a sighting.
- **Fix:** A heartbeat echoes the receiver's wall-clock time, with the time since that arrived. Their sum dates it and the messages after it, and needs no common clock.
- **Test:** `ImpairedNeighborTest.resumedPeerDoesNotDateBufferedMessagesByTheirArrival`.
- **Cost:** 12 bytes in each heartbeat.
