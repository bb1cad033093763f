# Concurrent revocations locked an honest member out

- **Found by:** an independent tester of the guards (a model).
- **Symptom:** A member with two concurrent revocations refused every device that joined after the repeated one, even with its
  invitation. A replacement laptop that revoked with `--exclude-recent` retained only itself, and never linked again.
- **Cause:** Revocations travelled only over links that both sides admit, so the revocation that admits a device could not come
  from that device.
- **Fix:** The admitting side sends its revocations as the first frame. A side that would refuse with `RETIRED_SECRET` reads that
  one frame, merges what the administrator signed, and decides again. If it still refuses and the two hold concurrent revocations,
  it returns its own without secrets, so that a repeated `keel revoke` on either side supersedes both. A peer that is younger than
  the loss refuses a revocation that excludes everyone else. Letting an invitation's secret admit devices was rejected: after
  concurrent revocations a thief may hold that secret.
- **Test:** `RevocationTest.memberWithConcurrentRevocationsLinksToALaterDevice` and
  `revocationsMergeAlthoughOneExcludesTheOtherIssuer`.
- **Cost and limits:** After a revocation each new link carries the state, 16 bytes for each device. Two peers that refuse each
  other wait 2 s first. The holder of a retired secret can make a peer read one frame and verify signatures; one that shows a
  concurrent revocation learns the device ids in the other.
