# A revoked laptop ended a member that waited for its manual

- **Found by:** an independent tester of stored data (a model).
- **Symptom:** After `keel rejoin`, with its colleagues offline, a member exited with "the device has been revoked".
- **Cause:** Any failed authentication counted as a refused invitation, even this peer's own refusal of the other device.
  A stored address that now belongs to another manual had the same effect.
- **Fix:** Refusing a revoked or excluded device fails no join. A rejoin fails only if a revocation refuses this device.
- **Test:** `RevocationTest.rejoinWaitsWhileOnlyARevokedDeviceAndAnotherServiceAnswer`.
- **Cost and limits:** A rejoin with only wrong addresses logs each refusal and waits.
