# After 2,048 runs of Keel, a hull refused every exchange file

- **Found by:** two independent testers (models).
- **Symptom:** Each import said that the file builds on edits that the device lacks, until a file had come back from the hull.
- **Cause:** A receipt lists 2,048 sites. The writer assumed that the hull held each older site up to the writer's *present* counter, which is false for a peer that keeps running.
- **Fix:** Such a receipt has a digest for each of 32 buckets of sites, 256 bytes in all. The writer takes back its own edits until each bucket matches, and sends the omitted sites of any other bucket whole.
  A complete receipt would take 2 MB for each link at 200,000 sites.
- **Test:** `OmittedSitesTest`, and the scenario `record/exchange_file_omits_edits_of_long_running_peer`.
