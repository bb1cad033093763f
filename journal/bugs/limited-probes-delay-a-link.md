# Limited probes can delay a link beyond 10 s (open)

- **Found by:** a model, by reading the code. `ProbeLimitsTest` has each case as an expected failure.
- **Symptom:** A peer that cannot dial waits for a probe. That takes up to 5 minutes if it is cut off from its own site and only another site can dial it; and about half a second for each missing once-linked address beyond 12.
  Two large groups without a given or once-linked address that answers, and with one peer that can dial across, needed 3 to 71 s (50 + 50 peers, 8 seeds).
- **Cause:** Until a probe is answered, such a member looks like one that is off.
- **Why it stays:** A probe every 5 s costs 1 to 2 MB a day for each address and peer (calculated). Eight laptops that know one shore computer that is off would so use half of a ship's 20 MB.
  Without the limit of 12, each desk would make 6 attempts a second while 45 laptops are away.
- **Tried:** A different order of the other addresses on each peer. With 150 + 150 peers, the worst of four seeds was no better: over 100 s, against 49 s.
