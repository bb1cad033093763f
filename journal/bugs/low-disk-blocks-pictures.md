# One relay without space stopped pictures between healthy peers

- **Found by:** an independent storage tester (a model).
- **Symptom:** With 200 MB free on the root, a picture had not reached a directly linked peer after 130 s.
- **Cause:** Background downloads used only links of the tree.
- **Fix:** A picture that the tree has not offered for 5 s is requested from another neighbour. That refuses while it sends pictures elsewhere, so a laptop still uploads each once.
- **Tests:** `BlobExchangeTest.blobsBypassARelayThatCannotStoreThem` and `largeBlobLeavesALaptopOnce`.
- **Related:** The search for a picture that a user waits for also follows the tree, and two fault runs got `blob_unavailable` after a heal. Now every neighbour of a holder answers for it.
  That this was their cause is a guess; those runs were not repeated.
