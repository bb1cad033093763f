# A join never completed, because nobody dialed the joiner

**Found by** simulator seed 9026.

**How it showed.** The founder and two others had empty disks, and knew only each other's addresses. Six peers with the manual had the founder's
address from their invitation, but did not dial it within 10 s.

**Cause.** A peer with four links probed only addresses that were marked unreachable. That mark is never set on an untried address,
and is cleared whenever another member returns. Only the extra link of every minute could end the split.

**Fix.** A given address is probed until the peer there has answered once in this run. With only that change, the seed passed on the old code.

**Test.** `JoinTest.peerWithEnoughLinksStillDialsAGivenAddressThatItHasNotMet`.

**Cost.** A given address that never answers takes a share of the one probe a second.

The changed schedule made `OverlayTest.healIsNoticedBehindAForwarderThatAcceptsConnections` miss its 200 ms. A probe that found every member
still awaited waited a whole further interval; it now waits at most a quarter.
