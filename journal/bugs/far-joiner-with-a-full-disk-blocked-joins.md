# One far joiner with a full disk blocked every other far join, and downloaded for ever

- **Found by:** an independent tester (a model).
- **Symptom:** A second joiner had no manual after 90 s, in which the source sent 185 MB.
- **Cause:** Each retry, after a constant second, renewed the source's reservation.
- **Fix:** A link holds the reservation once, and loses it if its upload stalls. The joiner's backoff doubles up to a minute, unless its failed downloads are small or near.
  So it may resume up to about a minute after space is freed. It also passes over a far source that cannot read its checkpoint.
- **Test:** `SitesTest.farJoinerWithAFullDiskBlocksNoOtherAndBacksOff`.
