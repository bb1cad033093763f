# A laptop never dialed an address that had been its own

- **Found by:** an independent tester of network faults (a model).
- **Symptom:** Back from a network on which it had the address of its `--peer`, it stayed unlinked until a restart.
- **Cause:** The member kept the mark of a dial that had reached the peer itself.
- **Fix:** A change of network clears the mark.
- **Test:** `OverlayTest.formerOwnAddressIsDialedAfterANetworkChange`.
