# Two groups with firewalled laptops took over 10 s to connect

- **Found by:** an independent tester of stored data (a model).
- **Symptom:** Two groups of one workstation and five firewalled laptops took 13 and 16 s in 2 of 6 attempts.
- **Cause:** The laptops' announcements postponed those of the workstations, and only a peer without any link asked all peers.
- **Fix:** If gossip has not confirmed an announced address after 1.5 s, each peer announces itself, once for that address.
- **Test:** `AnnouncementScheduleTest`.
- **Cost and limits:** Up to about 32 datagrams from each overlay for each such address. In a larger overlay a random sample answers,
  so its only reachable peer can need several rounds.
