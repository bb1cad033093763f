# One damaged or missing archive file cost intact history

**Found by** an independent storage tester (a model); the start without a file was a known gap.

**How it showed.** With one fetched file deleted, a repair set the whole archive aside, with the only history of unsent edits.
One flipped bit cost a whole file, whose log and mirror were already deleted. A start did not notice a deleted file.

**Cause.** Archiving left one copy. A repair could turn only whole files into a gap, could not tell where a fetched file was missing, and never read what it had set aside.

**Fix.** The newest 32 MB of archived logs have a spare. The intact blocks of every replaced file go to salvage files, which fill the new gap.
A checkpoint marks where fetched files are, and a start compares the summaries with the version.

**Tests.** The first four of `OnlyCopyTest`. `RepairTest.damagedArchiveFileIsFetchedAgain` now deletes the spare first, and `CorruptionTest` accepts a missing spare, which the peer writes again.

**Failed attempt.** Blaming all missing counters on the one known position was wrong in a directory of two merged copies (simulator). The repair now checks its inference.
It also took a gap that had been filled since the checkpoint for later edits, and stored history out of causal order (1 of 8,000 seeds, run by another model).

**Cost.** About 32 MB of disk, a second write of each archive file, and one footer read for each file at a start.
