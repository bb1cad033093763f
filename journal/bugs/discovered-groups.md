# Two groups that heard each other by multicast did not connect

- **Found by:** an independent tester of network faults (a model).
- **Symptom:** After two switches with five peers each, all at new addresses, were connected, the versions were equal only after
  13 to 34 s.
- **Cause:** A peer with enough links never dialed a discovered address, so the groups met at a random extra link.
- **Fix:** An announced address without a sighting in the last minute is dialed, with a probability that gives about six attempts
  from an overlay. Dialing from every peer was rejected: each starting laptop would get 149 handshakes.
- **Test:** `OverlayTest.oneAnnouncementConnectsTwoOverlaysAtNewAddresses`.
- **Cost and limits:** About six more handshakes for a peer that starts after an absence.
