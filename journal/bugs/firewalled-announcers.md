# Laptops with a firewall hid the only reachable peer from discovery

- **Found by:** an independent tester of network faults (a model).
- **Symptom:** Among eleven laptops that accept no link, one took 9 to 35 s to find a workstation at a new address.
- **Cause:** Any announcement postponed all others, and one peer answered a query, whether or not it accepts links.
- **Fix:** A peer that has no link 1.5 s after an announcement sends its query twice at the next one, and every peer answers that.
  Preferring peers that have accepted a link was rejected: a firewall can change after that link.
- **Test:** `AnnouncementScheduleTest`.
- **Cost and limits:** One datagram from each peer for each such query. The intervals double, up to ten minutes.
