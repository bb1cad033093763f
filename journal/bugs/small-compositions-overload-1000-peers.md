# 1,000 overloaded peers exchanged tiny compositions, and did not converge

- **Found by:** a benchmark on separate machines, run by a model.
- **Symptom:** After two heals of two sites, the peers still had hundreds of versions two minutes after the load. A second run, on other machines, passed.
- **Cause:** Not established. Each peer merged about 25 compositions a second, of about a dozen edits; [the run](../where-the-time-goes-0.5.0.md#1000-peers-one-of-two-runs-failed) has the evidence.
- **Fix:** None yet.
- **Test:** None yet.
