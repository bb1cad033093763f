# A picture came from a slow neighbour although a fast one stored it

- **Found by:** an independent delivery tester (a model).
- **Symptom:** A request for a 2 MB picture returned 503 after 25 s.
- **Cause:** The source was chosen once, by round trip.
- **Fix:** An urgent download measures its throughput. If that is low, it asks all neighbours for their offers, and resumes from a faster or unmeasured one.
- **Failed attempt:** Measuring alone changed nothing, because only the offers of the tree's links were known.
- **Test:** `BlobExchangeTest.urgentBlobComesFromTheNeighborWithoutARateLimit`.
