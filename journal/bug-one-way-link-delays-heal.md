# A link that worked in one direction delayed a heal

- **Found by:** the simulator, seed 37014367.
- **Symptom:** Ten seconds after a laptop had woken, it still lacked the edits of a peer behind a firewall.
- **Cause:** That peer's TCP waited for its next retransmission, while the laptop's heartbeats made the link look healthy. Only the laptop noticed, and it could not dial.
- **Fix:** A peer replaces a link on which the heartbeats have said for 5 s that their sender hears nobody.
- **Test:** `ReachabilityTest.peerBehindAFirewallReplacesALinkThatOnlyReceives`.
- **Limit:** If the laptop hears another peer, the link lasts until its timeout of 15 s.
