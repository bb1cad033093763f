# An idle far link that failed silently was noticed by the end behind NAT only after 31 s

- **Found by:** an independent reviewer (a model), by reading; confirmed in simulation.
- **Symptom:** The other end's edits waited that long.
- **Cause:** The end that has edits notices at once, but cannot dial. The other expected a heartbeat only every 30 s.
- **Fix:** An idle link of the tree carries three bytes every 4 s. In simulation that raises an idle ship from 4.1 to 8.3 MB a day.
- **Test:** `OneWayTopologyTest`, fault `FORGOTTEN_LINKS` with a site that makes no edits.
