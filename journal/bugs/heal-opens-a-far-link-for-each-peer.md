# A heal opened a far link for nearly every peer

- **Found by:** a model, in the traces of a fault run of 1,000 peers.
- **Symptom:** 1,134 links crossed between the sites in the first 6 s of a heal, and its first composition arrived after 2.8 s.
- **Cause:** Any far link in the last 30 s exempted a peer from waiting for the others, and links to an overloaded machine are measured as far. The peers of the root's site waited only 1.5 s, while the other site needed longer to report its devices.
- **Fix:** Only a far link of the tree in the last 10 s exempts a peer, and the others wait up to 3 s longer while the set grows. See [Returning peers](../returning-peers.md#the-second-storm).
- **Test:** `SeparatedSiteTest.healOpensFewFarLinksAfterAMachineWasOverloaded`.
