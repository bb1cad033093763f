# Slow laptops got their backlog last

- **Found by:** a developer (a model), as the tail of a heavy shift on 150 machines; the traces showed the cause.
- **Symptom:** Of 45 laptops on one Wi-Fi, 13 got a third of the mean rate or less for the first 6 s, and began most of their merge when the others had finished.
- **Cause:** Each download aimed at 50 ms above the least round trip of its link. Links that opened under the queue aimed higher, and pushed the others to their least window.
- **Fix:** A window below 96 KB tolerates up to 150 ms, and a long least round trip counts partly as queue. In a heal, the queue can so be longer than before.
- **Test:** `SlowPeerTest.laptopsThatReturnFirstKeepTheirShareOfTheWifi`.
