# Five seconds offline on the office peer kept a site behind NAT away for three minutes

- **Found by:** an independent tester (a model).
- **Symptom:** An edit needed 176 s.
- **Cause:** A goodbye marked nothing as lost, and the root's zone counted another as missing only after 180 s without gossip.
- **Fix:** [One rule](../separate-groups.md) replaces the list of reasons to dial a far member.
- **Test:** `OneWayTopologyTest`, fault `OFFLINE`.
