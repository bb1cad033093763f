# A whole site dialed each restarted peer

- **Found by:** a model, in a [fault run of 1,000 peers](../fault-runs-0.5.0.md).
- **Symptom:** The 20 peers of a restarted machine needed 18 to 26 s after the heal. They accepted 2,515 links in 75 s, and dialed 63.
- **Cause:** Every peer probed the missing members of its zone once a second. A peer whose probe had once failed also linked to that member after it was back in the tree.
- **Fix:** A large group shares those probes, the member's return clears the failure, and a peer with 8 links refuses spare ones. See [Returning peers](../returning-peers.md).
- **Test:** `ReturningPeerTest`.
