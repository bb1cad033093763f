# A backlog came over a rate-limited link although a fast neighbour had it

- **Found by:** an independent tester of network faults (a model).
- **Symptom:** 1 MB took 32 s at 256 kbit/s, where another neighbour needed 0.2 s.
- **Cause:** Links were judged only by their shortest round trip.
- **Fix:** State downloads measure their throughput. Below 2 MB/s, a neighbour with a short round trip and a higher or unknown rate takes over.
- **Test:** `ImpairedNeighborTest.backlogComesFromTheNeighborWithoutARateLimit`.
- **Cost:** If the receiver's own link is the limit, it tries each neighbour once, and may lose the start of a part up to six times.
