# An exchange file never filled a gap that its recipient had reported

- **Found by:** an independent tester of recorded histories (a model).
- **How it showed:** A link ended between a backlog and its history. No later file brought that history, or any later one, so a hull could not open its releases and its edits stayed unsent. Every command succeeded.
- **Cause:** A regression of [the order of a file's history](exchange-file-stores-history-out-of-order.md). That skipped a record whose gap has an edit of the file's base, as every reported gap does, and then all later records.
- **Fix:** A file names each reported gap before its history. The importer stores that history if its own gap lies within the named one, as for an answer on a link. A skipped gap does not affect the others.
- **Cost:** A new kind of record. A file of 0.4.0 names no gaps, so their history comes with the next file.
- **Test:** `HistoryOrderTest`, and `ExchangeFileTest.fileFillsAReportedGapAndBringsTheHistoryOfAnotherAuthorsBacklog` on real peers.
