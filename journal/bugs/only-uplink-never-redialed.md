# A site stayed cut off for good after its only peer with a route out restarted or worked offline

- **Found by:** an independent tester (a model).
- **Symptom:** Nothing crossed in 400 s, while its authors saw 0 unsent edits.
- **Cause:** Only a zone's root and standbys looked for a missing zone, and a goodbye or restart left none of the other reasons to dial.
- **Fix:** [One rule](../separate-groups.md) replaces the list of reasons to dial a far member: every peer probes what its tree lacks.
- **Test:** `OneWayTopologyTest` and `OneWayLinkTest`.
