# An exchange file stored an edit before its cause

- **Found by:** an independent tester of the bundles (a model).
- **How it showed:** A short link brought a file's edits, and earlier ones, as one composition. After the file's import, a colleague got `invalid edit` from that peer and never caught up, and a release gave status 500.
- **Cause:** A gap is filled from its start, which is right only for an answer to a request for that gap. A file has the history of its own compositions, and the gap also had edits from before them.
  Release 0.4.0 did that with a file for another device. Since live edits before a bundle stay edits, a file for the importer itself did it too.
- **Fix:** `HistoryOrder` skips the rest of a file's history once a record's gap has an edit of the file's base or of an earlier difference. A link brings that history later.
  Splitting the gap was rejected: the base of a receipt that omits sites is not causally closed.
- **Left:** Nothing detects an archive that 0.4.0 has already written in that order, beyond the check in [Repair](../../docs/repair.md).
- **Test:** `HistoryOrderTest`. The tester's two scripts on real peers are not in the repository.
