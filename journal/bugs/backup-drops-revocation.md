# A backup or an upgraded peer forgot a revocation

- **Found by:** independent testers of the guards and of the operator's tools (models).
- **Symptom:** After `access` was deleted, the peer enforced the revocation from the copy, but a later backup admitted the revoked
  laptop. A directory from 0.1.0 had no copy at all.
- **Cause:** The files were written only when the state changed, and a backup copied only `access`.
- **Fix:** Each start and stop writes all copies, and a backup takes all of them.
- **Test:** `RevocationTest.anyIntactCopyKeepsTheRevocationInBackupsAndRestoresTheOthers`.
- **Cost and limits:** After a revocation, two small synced writes on a worker at each start, and two at each stop.
