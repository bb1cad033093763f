# A picture comes from a slow neighbour although a fast one stores it

- **Found by:** an independent delivery tester (a model).
- **Symptom:** A request for a 2 MB picture returned 503 after 25 s.
- **Cause:** `BlobRoutes.findOffer` selects by round trip, and `BackgroundFetcher` by the tree. Neither reads the throughput.
- **Fix:** Open; not attempted. A running download must be able to change its source.
- **Test:** `BlobExchangeTest.urgentBlobComesFromTheNeighborWithoutARateLimit`, expected to fail.
