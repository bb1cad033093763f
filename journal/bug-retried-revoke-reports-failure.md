# `keel revoke` reported a failure although the device was revoked

- **Found by:** an independent tester of stored data (a model).
- **Symptom:** The peer was killed before its reply and restarted. The command failed with "has not loaded its device key yet".
- **Cause:** HTTP starts before the key loads, and that state was a final refusal (409).
- **Fix:** The request waits up to 15 s for the key, and then gets 503, which a retry does not take as final.
  A retry also lists the devices that the first attempt excluded.
- **Test:** `RevocationTest.revocationWaitsForTheDeviceKey` and `excludedDeviceIsReportedByARetryAndIsNoSourceForARejoin`.
- **Cost and limits:** The retry issues a second revocation, which supersedes the first and retires an invitation made between the two.
  Deriving the secret from the idempotency key was rejected: two different revocations could then share one id.
