# A member with concurrent revocations could not open a link to a later device

- **Found by:** an independent reviewer (a model), who diagnosed an occasional failure of `RevocationTest`.
- **Symptom:** If only that member could dial, it logged "get a new invitation" for ever, and no edit crossed.
- **Cause:** The accepting end queued its revocations, and flushed them only after the dialer's hello. The dialer needed them before it could send one.
  The test usually passed because the member got its previous port again, so that the other end dialed it.
- **Fix:** `AccessGossip` flushes that frame at once. It costs one more packet for each link of a manual with a revocation.
- **Test:** `RevocationTest.memberWithConcurrentRevocationsLinksToALaterDevice`, now with only one end able to dial, in each direction.
