# A site's backlog was requested 2 s late

- **Found by:** a developer (a model), in the trace of two simulated sites.
- **Symptom:** After a cut between two sites, the site with the root was 2 s later than the other.
- **Cause:** The random delay that keeps a crew from uploading its edits many times grows with the backlog's site ids, and also applied to a gateway.
- **Fix:** It is at most 100 ms on a far link, since a zone uploads through one gateway.
- **Test:** `SitesTest.backlogsCrossInBothDirectionsAtTheSameTime`.
