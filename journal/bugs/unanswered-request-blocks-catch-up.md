# A request on a one-way link blocked a catch-up

- **Found by:** the simulator, in 1 of 20,000 seeds.
- **Symptom:** Two peers lacked three edits 10 s after a heal, although another neighbour had them.
- **Cause:** The source had slept, and did not receive their requests. Its heartbeats arrived, so they kept waiting.
- **Fix:** After 2 s without a part or a keepalive, another neighbour takes over.
- **Test:** `DeliveryTest.unansweredRequestMovesToAnotherNeighbor`. A third seed of that run was the simulator's fault: an emptied founder knew only a firewalled address.
