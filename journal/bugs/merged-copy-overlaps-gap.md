# Two merged copies stored an edit behind its own gap, or dropped its history

- **Found by:** the simulator, seed 50064678.
- **Symptom:** `keel verify` reported an edit out of order. The only history of other edits was moved to a `damaged-` file.
- **Cause:** One copy had the edits as a composition, and the other in archive files. `HistorySelection` compared a file only with later gaps.
  The salvage skipped every edit that the checkpoint held, even if only as state.
- **Fix:** A file must follow all earlier gaps. An unselected file with edits of a gap is salvaged, and fills that gap.
- **Tests:** `MixedCopiesTest.archiveFileIsNotSelectedAfterAGapThatHasItsEdits` and `archiveFileOfTheOtherCopyFillsAHistoryGap`.
- **Limit:** A log, or a file of format 1 or 2, does not list its predecessors, so it fills no gap. Its history is fetched from other peers.
