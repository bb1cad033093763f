# A link that worked in one direction delayed a heal

- **Found by:** the simulator, seeds 37014367 and 50055218.
- **Symptom:** Ten seconds after a laptop had woken, it still lacked the edits of a peer behind a firewall.
- **Cause:** That peer's TCP waited for its next retransmission, while the laptop's heartbeats made the link look healthy. Only the laptop noticed, and it could not dial.
- **Fix:** A peer replaces a link on which the heartbeats have said for 5 s that their sender receives nothing on it.
  The first fix used the sender's count of neighbours, and so missed a laptop that heard another peer.
- **Test:** `ReachabilityTest.peerBehindAFirewallReplacesALinkThatOnlyReceives`.
- **Cost:** One byte in each heartbeat.
