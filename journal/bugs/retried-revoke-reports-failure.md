# `keel revoke` reported a failure although the device was revoked

- **Found by:** an independent tester of stored data (a model).
- **Symptom:** The peer was killed before its reply and restarted. The command failed with "has not loaded its device key yet".
- **Cause:** HTTP starts before the key loads, and that state was a final refusal (409).
- **Fix:** The request waits up to 15 s for the key, and then gets 503, which a retry does not take as final.
  A retry also lists the devices that the first attempt excluded.
  It once replaced the secret again, which retired an invitation made meanwhile. The last 8 bytes of a new secret are now a hash of the
  other 24 and of the request with its idempotency key, so a peer recognizes a retry, also after a restart.
- **Test:** `RevocationTest.revocationWaitsForTheDeviceKey`, `retriedRevocationKeepsTheSecret` and `excludedDeviceIsReportedByARetryAndIsNoSourceForARejoin`.
- **Cost:** Such a secret has 192 random bits, not 256.
  Deriving the whole secret from the idempotency key was rejected: two different revocations could then share one id.
