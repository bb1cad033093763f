# `keel cluster` could not add a peer after a revocation

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A larger `--peers` failed with "the invitation was made before a device was revoked".
- **Cause:** `LocalCluster` built invitations from the manifest's secret, which a revocation retires.
- **Fix:** A peer that must join gets the current secret.
- **Test:** `ClusterCommandTest.peerJoinsAfterARevocation`.
