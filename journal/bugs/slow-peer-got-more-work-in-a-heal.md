# A slow peer got more work in a heal, and delayed others

- **Found by:** a developer (a model), from the CPU times of 150 machines; the traces showed the causes.
- **Symptom:** The slowest laptops used twice the mean CPU time, and some desks got a backlog only after 5 to 9 s.
- **Cause:** Everything behind a marker waited for its merge, forwarded compositions too, and was then downloaded in small pieces. Edits between compositions divided each batch. A receiver could take its own stall for a silent source. Each round compared all sites of the backlog.
- **Fix:** See [the waits of a heal](../heal-waits.md).
- **Test:** `SlowPeerTest`, `CompositionTest.noEditsAreSentBetweenCompositions` and `CompositionTest.backlogStartsWithSmallPartsAndGoesOnWithCombinedOnesThatDoNotOverlap`.
