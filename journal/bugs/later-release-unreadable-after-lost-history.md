# A release that was issued after a laptop was lost could be read only by its issuer

- **Found by:** an independent tester (a model).
- **Symptom:** `history_unavailable` on a connected peer, for good.
- **Cause:** A replay used only edits, so it needed a state beyond the gap. The checkpoint was one until the next replaced it, and a release was tried only every 30 s.
- **Fix:** A replay uses the received composition in place of a gap. A new release is tried at once. A peer whose gap has no composition stores its checkpoint after a minute.
- **Test:** `StateCacheTest.rebuildsEachLaterStateAcrossCompositionsWhoseHistoryIsLost` and `joinerWithALastingGapRebuildsALaterStateThatItsCheckpointHasPassed`.
- **Cost:** A replay across a gap runs in the peer's process. A lasting gap without a composition keeps one more copy of the live tables.
- **Still open:** A release that ends inside a lost composition, or precedes the join of a peer after the loss. That needs a transfer of stored releases.
