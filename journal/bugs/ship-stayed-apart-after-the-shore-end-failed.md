# A ship with the root was cut off for three minutes when the shore end of its link failed

- **Found by:** an independent tester (a model).
- **Symptom:** Nothing crossed for 158 to 180 s, although the ship knew other shore addresses. The same happened if both ends restarted.
- **Cause:** The root's zone keeps no standby link, and tried other far addresses only after 180 s.
- **Fix:** [One rule](../separate-groups.md) replaces the list of reasons to dial a far member. Once-linked addresses now survive a restart.
- **Test:** `OneWayTopologyTest`, faults `LOST_LINK_ENDS`, `STOP` and `POWER_LOSS`.
