# A device without a sighting was last seen in 1970

- **Found by:** an independent tester (a model).
- **Symptom:** For a device known only from a refused exchange file, `keel status` printed "20828 days ago", and `keel devices` 1970-01-01.
- **Cause:** Since a refused file is no sighting, a device can have the time 0. The commands and the editor printed it, and peers passed it on as an age, which the receiver's clock shifted.
- **Fix:** All three say "never". Between peers, the largest age stands for no sighting. The API keeps its required field, with the epoch.
- **Tests:** `DeviceTableTest`, and `ExchangeFileTest.deviceKnownOnlyFromARefusedFileHasNoSightingOnAnyPeer`. Its peers share a clock, so it passes also with the former age, which only a receiver whose clock is ahead turned into a date.
