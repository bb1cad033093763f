# The list of devices crossed idle far links

- **Found by:** a model, by reading the code while it measured an idle ship.
- **Symptom:** None was seen, since the benchmark has 18 devices and the simulator no roster. With 150 devices of about 42 bytes, three far links would carry about 10 MB a day more (calculated).
- **Cause:** Each peer sent its whole roster on a random link once a minute, to spread the times at which devices were last seen. That layer did not know which links are idle.
- **Fix:** The replicator draws the link, and gives none if that is idle. The gossip of addresses carries the same times across, every 10 minutes.
- **Test:** `SitesTest.idleFarLinkIsNotDrawnForTheGossipOfDevices`.
- **Measured:** Before the fix, 10 + 8 real peers on a shared machine, with 2% loss, ran `bin/keel-bench run idle idle idle idle idle idle --network ship --peers 18 --nodes 4000 --seconds 70`.
  The period after the joins had 1.39 KB/s, and the other five 0.15 to 0.21 KB/s, or 13 to 18 MB a day. None woke. In the simulator, which omits acknowledgements, 141 + 9 peers cost 9.7 MB a day
  against 8.3 for 10 + 9, and 9.8 while 41 of them were off.
