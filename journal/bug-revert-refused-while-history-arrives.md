# A revert is refused while history arrives (open)

- **Found by** `keel-check run`, once, a second after a peer had caught up.
- **Showed:** 503 `archive_unavailable`, with a message about the memory area.
- **Cause,** from reading: `SegmentSearch.searchLogs` gives up if archive files are merged across a gap during its search.
- **Test:** none, and no fix has been tried. Repeating the request on the new files should cure it.
