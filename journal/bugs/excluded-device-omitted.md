# `keel holders` omitted an excluded device

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** It said "Held by 1 of 1 devices" although an excluded laptop lacked the release.
- **Cause:** The roster deleted excluded devices, so that no later revocation would retain them.
- **Fix:** They stay listed as `excluded`, are not gossiped, and are retained only by `--keep`. A peer that concurrent revocations
  exclude also stays in its own list.
- **Test:** `AccessStateTest.laterRevocationRetainsAnExcludedDeviceOnlyIfItIsKept` and
  `RevocationTest.lostDeviceIsRefusedAndOfflineMemberLosesNoEdit`.
- **Cost and limits:** Only the peers that knew the device list it.
